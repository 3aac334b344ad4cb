# After a restore, a saved window without rows took a record that it never counted

- **Found by** a model tester of the fix of [core-70](core-70-restored-rollup-expires-records.md), which caused it.
- **How it showed.** A roll-up of alarms had none before the cutoff. Restored, and with a longer retention, its table called a record `late` that the original called `expired`, and a restatement saved it.
- **Cause.** A window that left no rows was taken for one that was never saved.
- **Fix.** A backup records from when each roll-up has saved. For an earlier release's, the rows still have to tell.
- **Cost.** A field in the manifest, of layout 5.
- **Test.** `test_a_saved_window_without_rows_still_refuses_records_after_a_restore`, seen to fail.
