# analyst-4: a long array of percentiles failed with `53200`

- **Found by** a model tester, on commit 6ac57f47.
- **How it showed.** The percentiles 1 to 99 of 600,000 values failed under `--memory 256MiB`, in about one run of eight, where they should spill.
- **Cause.** Each fraction had a state of its own, so each value was kept, sent and sorted 99 times. Each of the 99 sorts may keep a minimum, and together those passed the query's limit.
- **Fix.** The optimizer gives five or more percentiles of the same values one state, which picks all the results in one pass over the sorted values. It does so whether they were written as an array or one by one.
  A node of an earlier release would not know that state, so this begins at `--finalize`.
- **Not chosen.** Making that state in the binder. Views store their plans, so it would have been a new stored form, and it would have missed percentiles that are written one by one. A view therefore still keeps the values once for each fraction, within the views' memory.
- **Cost.** None was seen. Five percentiles of 600,000 values take 32 to 66 ms of processor time instead of 268 to 322, and 99 take 40 to 50 instead of 2,620 to 4,750. Fewer than five stay apart, since each alone needs no sort. That threshold was not tuned.
- **Test.** `LargeQuery.ManyPercentilesOfTheSameValuesSpillAndAreThoseOfEachAlone`, seen to fail with the states apart.
