# A backup failed if all of a partition's nodes were removed while it ran

- **Found by** a model tester of the operator's tools.
- **How it showed.** It said that the partition had no majority, on a healthy cluster.
- **Cause.** It went by the placements that it had at its start, and no node was left to tell of the move.
- **Fix.** After such a failure it asks the catalog, and copies the table again if that has moved. A restore, which has the same pattern, was not changed.
- **Cost.** The failure still takes its 30 s first.
- **Test.** `test_a_backup_outlasts_all_the_nodes_that_it_began_with`, seen to fail.
