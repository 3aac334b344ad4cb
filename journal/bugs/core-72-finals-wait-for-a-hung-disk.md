# Finals waited for a node whose disk hung

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** One node's disk hung for reads and syncs during a resend. Its partitions had new leaders in 2 s, but the table had no final on any node for the whole hang.
- **Cause.** The searches for the resent keys blocked all of the node's workers. A pull of panes that it accepted before the handover waited for one of them, and the merger
  waited for that call for up to an hour, since the node's loop still answered.
- **Fix.** A node fails a merger's pull or gathering as unavailable once three things hold: it has taken a second, the log's write is overdue, and the node leads none of the
  table's partitions. The merger then asks the new leaders, and counts each partition once, as after any lost node. Ending a pull at every change of leader was weighed and not
  built: hand-backs and drains would restart long pulls on sound nodes.
- **Left.** By the code, a pull still waits while the node leads one of the table's partitions, as when only reads hang. So does a reader's own pull, for windows that no
  merger holds. It has 4 s of patience from its start, so ending it would fail long reads beside a disk that is merely slow.
- **Cost.** A timer for each pull. A long pull on a node whose syncs take over 2 s is done again at the new leaders.
- **Test.** `test_finals_leave_a_node_whose_disk_hangs` in `tests/recovery/test_hanging_disks.py`.
