# `DROP TABLE` froze every node at once

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** A table of 256 partitions was dropped on disks that take 10 ms to sync. No node answered for 12 s, so other tables' writes and finals stopped, and there were elections. Nothing was lost.
- **Cause.** A node destroys all of a table's replicas in one turn of its loop, and synced twice for each tree's directory: four times a partition.
- **Fix.** The trees share one `lsm::Burial`, which syncs once before the first move to the trash and once after the last. That is still in the same turn, so the moves are durable before any of their files is deleted. A replica that is moved away has a `Burial` of its own.
- **Cost.** None. The loop still waits for those two syncs, for the clock's, and for a rename of each tree.
- **Test.** A timed test was seen to fail. `test_a_drop_stops_other_tables_for_a_few_syncs_only` replaces it, and counts the syncs on the loop.
