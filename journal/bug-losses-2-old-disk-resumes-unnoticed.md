# A group that an old disk and an empty one resume counts no loss (open)

- **Found by** a model tester of the fix for [tools-28](bug-tools-28-empty-nodes-resume-unannounced.md).
- **How it showed.** Beside a replica that lagged, one node came back empty and one from a snapshot, before `recover` was run. The table had 117 of 300 records, and
  views kept the rest. In the catalog's group, the nodes kept two catalogs.
- **Cause.** That fix counts only empty logs.
- **Fix.** None yet. The group itself cannot tell: its three disks are the same, bit for bit, as after one lost disk and one reboot in a history where nothing more was
  saved. Counting that as a loss would restate windows and stop retention after faults that are within the promises. It takes a witness outside the group. A table's
  clock could keep each partition's term and last applied index, and announce a loss when a leader takes over below it. The catalog's leader could resume when a node
  has a later version than its own. Neither was built. The first needs a new stored field to outlast the clock's failover, and fails when the clock shares those
  disks. The second is blind once the leader has reached that version. Running `recover` before the last node starts avoids the bug.
- **Cost.** None.
- **Test.** test_views_follow_a_partition_that_empty_nodes_have_resumed with an old disk, which is expected to fail.
