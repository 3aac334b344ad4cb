# After the catalog's loss, an earlier retention deleted records

- **Found by** a model tester of the fixes for identity.
- **How it showed.** The surviving keeper had missed the lengthening of a retention. The table's nodes returned whole, took the catalog, and deleted all 600 records.
- **Cause.** The fix for ops-8 lifts the kept definitions above all that partitions have logged, so the earlier retention won. A returning node compared only
  columns.
- **Fix.** A node whose copy was ahead of the one that was kept goes on under the longer retention, of a table or a roll-up, and sets it in the catalog again. The
  loss records the last version that was kept, so a node that had merely missed a shortening undoes nothing.
  That was not enough. A survivor that never knew the longer retention deleted all 100 records of a test before any such node returned, and none may. It cannot
  tell whether it missed anything, so a loss now puts every retention in doubt, and nothing is deleted until an administrator sets it again. A wait of fixed
  length would only have put the loss off. `recover` resumes the catalog first, and the other groups once their survivors have the doubt. It says that
  a `REVOKE` may be undone, and fails where it used to go on from an older catalog than a running node had.
- **Cost.** A retention that was shortened after the loss is lengthened again by such a node. Disks fill until the retentions are set again. A table's options
  have a new bit.
- **Test.** test_a_retention_that_the_catalog_lost_is_set_again_if_it_is_longer, and Losses.OnlyANodeThatWasAheadBringsBackALongerRetention.
  test_nothing_expires_until_a_retention_that_may_be_stale_is_set_again failed before the second fix.
