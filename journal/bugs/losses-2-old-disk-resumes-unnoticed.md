# A group that old disks resumed counted no loss

This is [outside the fault model](../outside-the-fault-model.md), and the promises say so. Its test, if any, asserts that behaviour.

- **Found by** a model tester of the fix for [tools-28](tools-28-empty-nodes-resume-unannounced.md).
- **How it showed.** Beside a replica that lagged, one node came back empty and one from a snapshot, before `recover` was run. The table had 117 of 300 records, and
  views kept the rest. In the catalog's group, the nodes kept two catalogs.
- **Cause.** That fix counts only empty logs. The group itself cannot tell: its disks are the same, bit for bit, as after one lost disk and one reboot in a history
  where nothing more was saved.
- **Fix.** Witnesses outside the group. Taking each such election for a loss would have restated windows and stopped retention after every power failure.
  - An election without a majority of recognised voters leaps to a term that is later than any that was forgotten.
  - The clock stores each partition's term and last command, and restates when a later leader has inherited less. For a roll-up's saved windows it tells the records' clock.
  - A clock restates everything when a node has had a later reading, or a partition a later seal or restatement.
  - After such a leap the catalog takes the newest copy of any running node, and skips versions and ids. So a node that was ahead is still told apart however late it
    returns, and the retentions are then put in doubt.
- **What is left.** If every witness went back too, as with three nodes, the cluster has no bit that tells. Its views agree with its tables, but a subscriber keeps the
  finals that it had. A partition's last second or so is not noticed unless the clock's leader outlives it.
- **Cost.** 16 bytes for each partition in each of the clock's entries, an entry a second while a table is written, and 48 bytes for each partition in a node's report.
  When most keepers have rebooted, the catalog starts up to 0.5 s later, and uses about 100,000 of its 2³¹ ids.
- **Test.** test_views_and_rollups_follow_a_partition_that_old_disks_have_resumed, test_keepers_whose_disks_are_old_do_not_split_the_catalog and
  test_views_follow_a_partition_that_empty_nodes_have_resumed with an old disk, which failed before. test_a_reboot_of_all_nodes_is_taken_for_no_loss and LandmarksTest hold off false alarms.
  test_a_subscriber_is_told_when_no_node_remembers_what_was_lost is expected to fail. So is the case `at_once` of
  test_views_follow_a_partition_that_empty_nodes_have_resumed, which does not wait for the clock's entry and restarts its leader. That is a race, lost in one run of eight. With the
  leader left running, none of eleven failed.

This is the state of 0.4.0. A cursor now proves the loss where no node does: see [incarnations](../incarnations.md#old-disks-and-cursors).

**Open in 0.5.1.** The records are still lost. `test_a_table_does_not_answer_without_what_most_disks_have_forgotten` is expected to fail.
