# After an outage, a restore took an erasure for older than its backup

- **Found by** a model, testing the fixes.
- **How it showed.** After an outage of over ten minutes came a backup, an erasure and a restore. The key's later rows in a dimension were back.
- **Cause.** Since the fix of record-13 an erasure is dated by the confirmed time, which then lags. The restore compared that with the command's wall clock.
- **Fix.** A backup notes a table's confirmed time if it lags, and the restore goes by that. A backup from before `--finalize` cannot.
- **Cost.** One field in a backup of layout 7.
- **Test.** test_a_restore_applies_an_erasure_that_followed_an_outage.
