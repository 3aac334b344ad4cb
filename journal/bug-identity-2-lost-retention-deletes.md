# After the catalog's loss, an earlier retention deleted records

- **Found by** a model tester of the fixes for identity.
- **How it showed.** The surviving keeper had missed the lengthening of a retention. The table's nodes returned whole, took the catalog, and deleted all 600 records.
- **Cause.** The fix for ops-8 lifts the kept definitions above all that partitions have logged, so the earlier retention won. A returning node compared only
  columns.
- **Fix.** A node whose copy was ahead of the one that was kept goes on under the longer retention, of a table or a roll-up, and sets it in the catalog again. The
  loss records the last version that was kept, so a node that had merely missed a shortening undoes nothing. A clock that is led by a node which never knew the
  longer retention follows the shorter until that change arrives.
- **Cost.** A retention that was shortened after the loss is lengthened again by such a node.
- **Test.** test_a_retention_that_the_catalog_lost_is_set_again_if_it_is_longer, and Losses.OnlyANodeThatWasAheadBringsBackALongerRetention.
