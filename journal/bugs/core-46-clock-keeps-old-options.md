# A clock behind a split went on closing windows by an `idle_advance` that had been reset

- **Found by** a model tester of the core, by reading, and reproduced by a model developer.
- **How it showed.** `ALTER TABLE ... RESET (idle_advance)` succeeded while all the replicas of the table's clock were away. They then ran without the catalog, and silence moved the
  watermark past the time of the statement. By the code, `lateness` and `feed_timeout` had the same gap.
- **Cause.** These options raise no epoch, so the statement waited for nobody.
- **Fix.** It waits until at most one replica of the clock has yet to hear of it, as `DROP TABLE` does for partitions. Raising the epoch would change how stored changes are replayed.
  That alone failed: the one replica may lead, and went by the old options for up to 3.3 s, as a model tester of the fix saw on real processes (paused-10). So the statement then gives the
  options to the leader, which logs their catalog's version. Nodes' reports carry them too. A new leader that is behind the logged version does nothing until it has heard that
  version, or another voter, which must have it. Waiting for its own catalog instead would have held finals back after any change.
- **Cost.** A call to each replica of the clock and a log entry, and `57P03` while that has no majority or no room. A field in nodes' reports, within protocol 5.
- **Test.** `test_a_change_of_idle_advance_waits_for_the_clock`, `HalfCut.SilenceMovesNoWatermarkOnceIdleAdvanceIsReset` and
  `HalfCut.AClockThatFailsOverToAReplicaWithAnOldCatalogKeepsANewOption`. Each was seen to fail first.
