# A clock behind a split went on closing windows by an `idle_advance` that had been reset

- **Found by** a model tester of the core, by reading, and reproduced by a model developer.
- **How it showed.** `ALTER TABLE ... RESET (idle_advance)` succeeded while all the replicas of the table's clock were away. They then ran without the catalog, and silence moved the
  watermark past the time of the statement. By the code, `lateness` and `feed_timeout` had the same gap.
- **Cause.** These options raise no epoch, so the statement waited for nobody.
- **Fix.** It waits until at most one replica of the clock has yet to hear of it, as `DROP TABLE` does for partitions. Raising the epoch would change how stored changes are replayed.
- **Cost.** A call to each replica of the clock, and `57P03` while that has no majority.
- **What is left.** The one replica that has not heard may lead, and then goes by the old options until it has the catalog. If it is cut off from the catalog's nodes, that takes up to 3.3 s,
  as a model tester of the fix saw on real processes (paused-10).
- **Test.** test_a_change_of_idle_advance_waits_for_the_clock, which failed before. `HalfCut.SilenceMovesNoWatermarkOnceIdleAdvanceIsReset` is expected to fail, and passes without the cut.
