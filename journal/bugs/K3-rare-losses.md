# Rare losses under several faults at once may remain

- **Found by** no one: most runs of 100,000 seeds before 0.3.0 had found a new fault.
- **How it showed.** It has not. 100,000 fresh seeds from 4,000,000 on 7aebedf, and 245,000 on earlier builds of 0.4.0, lost no record.
- **Cause.** None is known. Three of those 100,000 failed, all after a new group had counted a loss: two by the false alarm of [after-2](after-2-replaced-before-a-loss.md), and one by [seeds-1](seeds-1-final-after-a-new-groups-loss.md).
  Earlier ones were after-2, [core-66](core-66-full-log-takes-repeats.md), and faults of the [accepted losses](K61-recover-was-not-simulated.md) that were added meanwhile, which are mended.
- **Fix.** None. So many seeds can still miss a fault of 1 in 100,000, which is how rare the last ones were.
- **Cost.** None.
- **Test.** `tests/simulation/simulate.py --first 4000000 --seeds 100000`.

This is the state of 0.4.0. `recover` has since been added to the model, and is struck by other faults in the simulation: see [incarnations](../incarnations.md).
