# Restoring a backup of an earlier release opens no feeds

- **Found by** a model tester of the operator's tools.
- **How it showed.** The first sender to return made 300 of the other's 400 records `late`.
- **Cause.** Backups before layout 3 do not name the open feeds, and neither `restore` nor the manual said so.
- **Fix.** None is possible from the backup: records do not name their feed. Leaving the restore's own feed open would hold the watermark, but it would stall the finals of
  tables that have one sender or none with a name, and then be named as missing in each. `restore` and the manual now say to open the feeds first, and `CALL restate` takes in what was late.
- **Cost.** None.
- **Test.** test_a_stored_backup_is_restored_whole checks that `restore` says so. test_a_feed_that_was_open_at_a_backup_of_0_3_is_open_again is expected to fail.
- **Since.** One feed stands in for them: see [restores](../restores.md).
