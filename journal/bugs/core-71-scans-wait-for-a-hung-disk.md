# Scans waited for a node whose disk hung

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** One node's disk hung for reads and syncs. Its partitions had new leaders in 2 s, but the queries that had reached it by then waited for the whole hang.
  They kept a sound node's 16 turns, so queries of other tables hung there too.
- **Cause.** Only a node's silence ended a `RunFragment`, and this node's loop still answered. The fault tests hung only syncs.
- **Fix.** A fragment fails as if its disk could not be read, and so is run again at the leaders, once three things hold: one of its jobs has taken a second, the log's write is
  overdue, and the node leads none of the table's partitions. Pieces count each record once, as after any lost node. Ending it at every change of leader was weighed and not built:
  hand-backs and drains would restart long scans on sound nodes.
- **Left.** A large grouping whose scans had ended before the hang still waits, since gathering its shards is not watched. [Hung reads](../waiting-for-partitions.md) were mended later.
- **Cost.** A timer for each fragment. A slow step on a node whose syncs take over 2 s is done again elsewhere, and counts as a lost node against the query's patience.
- **Test.** `test_a_scan_leaves_a_node_whose_disk_hangs` in `tests/recovery/test_failing_storage.py`.
