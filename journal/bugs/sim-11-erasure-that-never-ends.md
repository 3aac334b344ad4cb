# An erasure that may cut a stacked window did not end (open)

- **Found by** the simulation, in one of 3,600 seeds.
- **How it showed.** An `erase` that began in the last seconds of the faults had neither returned nor failed ten minutes after them. Writes and finals went on. The cutoff moved for the last time 25 s after the faults, which fits the call's hold on retention.
  Its `before` could cut a window of a sliding roll-up by the key, which stood on a view on another such roll-up.
- **Cause.** Not found. The table had no totals, so the call did not wait for [those](../settled-totals.md). The likely place is `await_rewriting()`, which has no deadline, and where sim-9 waits too.
  It is not known whether earlier code hangs likewise, since any change shifts the seed's schedule.
- **What is left to try.** Log what the call waits for, and how far each saver has come.
- **Test.** Seed 876, expected to fail.
