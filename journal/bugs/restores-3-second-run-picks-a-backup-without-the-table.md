# A restore that was run again picked a backup without its tables

- **Found by** a model, reviewing the fixes for 0.5.1.
- **How it showed.** A restore was killed, and a scheduled backup ran. The same command then said "Restored 0 tables", and the unfinished table stayed closed.
- **Cause.** A backup leaves unfinished tables out, and a restore took the newest.
- **Fix.** If the cluster has unfinished tables, the default is the newest backup that has any of them. Marking such backups would have needed a new format, and would pass over good ones while a table is restored beside its original.
- **Cost.** It reads those backups' catalogs. A restore that fails drops its tables, and a backup after that cannot be told from one after a `DROP TABLE`.
- **Test.** BackupTest.ARestoreThatIsRunAgainPassesOverABackupWithoutItsTables.
