# A backup of 0.4.0 brought erased keys back

- **Found by** a model, reading 0.5.0.
- **How it showed.** It was a known limit.
- **Cause.** Such a backup stands alone, so nothing told its restore of erasures.
- **Fix.** The restore asks its cluster, and leaves those records and saved rows out as it sends them.
- **Cost.** The restored table has no receipts, so it takes those records if they are sent again.
- **Test.** test_an_upgraded_cluster_applies_its_erasures_to_a_backup_of_0_4, and test_a_restore_applies_later_erasures_to_windows_of_0_4.
