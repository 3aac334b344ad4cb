# An `ALTER TABLE` that changed nothing deleted what was being kept after an upgrade

- **Found by** a model tester of the fix for [K8](K8-upgrade-drops-kept-records.md).
- **How it showed.** `ADD COLUMN IF NOT EXISTS` of a column that existed deleted all 500 records that 0.2.0 had kept for a dropped view.
- **Cause.** That fix let them go whenever an alteration might be a repeated change of the retention. That test is for waiting, and is true of any that changes nothing.
- **Fix.** They go only when the retention has another value.
- **Cost.** To end the hold and keep the same retention, change it and change it back.
- **Test.** DroppedViews.OnlyAnotherRetentionLetsTheirRecordsGo, which fails without the fix. The tester's case was run again on that release's data.
