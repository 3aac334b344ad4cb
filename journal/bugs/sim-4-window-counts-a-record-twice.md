# A window counted a corrected record twice

- **Found by** the simulation, in 3 of its first 800 seeds with all features on one table.
- **How it showed.** A hopping view's revision counted 20 records of 10, and a final 30 of 20, until the next revision or restatement. It takes a correction behind the watermark, or a change of a colocated dimension, and at once something that makes the same pane stale, such as a change of a small dimension. It takes no fault.
- **Cause.** A stale pane took its deltas but not its removals, since it will be read again anyway. But revisions never waited for that. Nor do finals wait for a pane that goes stale while others are being read again, so that they go on during a long load.
- **Fix.** A stale pane takes neither, so it stays as it was before those changes. No window with a stale pane is revised, since a pane that has only just been sealed comes with its deltas added.
- **Cost.** Such a window skips a revision.
- **Tests.** `NoRevisionCountsACorrectedRecordTwice` and `NoFinalCountsACorrectedRecordTwice` in `src/cluster_sim/tests/small_dimensions_test.cpp`.
