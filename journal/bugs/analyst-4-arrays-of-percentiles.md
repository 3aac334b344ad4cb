# analyst-4: a long array of percentiles fails with `53200`

**Open.** A model tester found it on commit 6ac57f47. The percentiles 1 to 99 of 600,000 values fail under `--memory 256MiB`, where they should spill. It still shows.

**Cause.** Each fraction has a state of its own, so each value is kept 99 times.

**The fix to try.** One state for all the fractions.
