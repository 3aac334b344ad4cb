# Rare losses under several faults at once may remain (open)

- **Found by** no one: most runs of 100,000 seeds before 0.3.0 had found a new fault.
- **How it showed.** It has not. Some 25,000 fresh seeds from 200,000,000, on successive builds of 0.4.0, lost no record and gave no wrong answer within the promises.
- **Cause.** None is known. The only seeds that failed were of the [accepted losses](bug-K61-recover-was-not-simulated.md) that were added meanwhile, and their causes are mended.
- **Fix.** None. So few seeds would probably miss a fault of 1 in 100,000, which is how rare the last ones were.
- **Cost.** None.
- **Test.** `tests/simulate.py --first 200100000 --seeds 100000`.
