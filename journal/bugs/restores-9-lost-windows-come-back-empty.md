# Lost saved windows read as empty after a restore

- **Found by** a model, taking backups just after `recover`.
- **How it showed.** A sum over a restored roll-up left out the lost days, where the recovered cluster gave an error.
- **Cause.** The saver marks lost windows, by what the table's clock knows. A backup that came before that had neither the marks nor that knowledge. On a lone survivor the saver cannot write at all.
- **Fix.** The backup finds those windows as the saver would, and the restore marks them. Waiting for the saver would have refused the backup of a lone survivor, which is the one most needed.
- **Cost.** A range for each such roll-up in a backup, from layout 7. Until an upgrade is finalized, the bug remains.
- **A regression.** A model that read this fix found that only nodes could ask for those windows. So after a loss, a backup that logged in as a user failed. Administrators may now ask too, and the test logs in.
- **Test.** test_lost_windows_stay_lost_in_the_backup_of_a_lone_survivor.
