# Rare losses under several faults at once may remain (open)

- **Found by** no one: most runs of 100,000 seeds before 0.3.0 had found a new fault.
- **How it showed.** It has not. 100,000 fresh seeds from 1,000,000 on c1c2ab7, and 65,000 on earlier builds of 0.4.0, lost no record and gave no wrong answer within the promises.
- **Cause.** None is known. One seed failed, by the false alarm of [after-2](bug-after-2-replaced-before-a-loss.md). Earlier ones were of the [accepted losses](bug-K61-recover-was-not-simulated.md) that were added meanwhile, and their causes are mended.
- **Fix.** None. So many seeds can still miss a fault of 1 in 100,000, which is how rare the last ones were.
- **Cost.** None.
- **Test.** `tests/simulate.py --first 1000000 --seeds 100000`.
