# An erased key came back if its table was dropped before the next backup

- **Found by** a model, testing 0.5.0.
- **How it showed.** After a backup, `erase`, a mistaken `DROP TABLE` and another backup, a restore had all the key's records. So it had without the drop and the second backup. This is also rights-18, and a part of N14.
- **Cause.** Receipts lived only in the table's partitions, and a restore asked only the location.
- **Fix.** `DROP TABLE` copies them into the catalog, which every backup has. A restore also asks the cluster that it fills. See [the decision](../receipts-outlive-tables.md).
- **Cost.** A drop asks each partition, and waits up to 5 s for one that is silent. The catalog holds up to 4.8 MB more. It needs layout 7.
- **Tables that 0.5.0 dropped** have left nothing. So a restore of so old a backup is refused if its cluster has dropped the table, unless the drop left receipts or a later backup shows that the table outlived that release. `--accept-missing-erasures` overrides it.
  At first it also refused after this release had dropped a table without erasures, which an older test showed. So the last 100 such drops now leave an empty entry. After one by 0.5.1, or before finalizing, it still asks needlessly. The test is `test_a_restore_asks_about_a_table_that_0_5_0_dropped`.
- **Test.** test_the_next_backup_tells_of_erasures_in_a_table_that_was_dropped, and test_a_cluster_applies_its_own_erasures_that_no_backup_has.
