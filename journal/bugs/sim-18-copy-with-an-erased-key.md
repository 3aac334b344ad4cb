# A restored copy had an erased key

- **Found by** the simulation, in seed 201887. It was first taken for a fault of the check, since the restore had warned.
- **How it showed.** A key was erased after a backup. With two replicas of its partition paused, `restore --as` said that erasures must be repeated, succeeded, and left the key readable.
- **Cause.** The partitions had 5 s to tell of their erasures, and the restore went on without those that had not.
- **Fix.** It asks for 30 s and then fails, unless it has `--accept-missing-erasures`. So it does if a dropped table's receipts are incomplete, or a later backup is damaged. See [the decision](../restores-refuse-or-wait.md).
- **Cost.** Such a restore now needs the operator.
- **Test.** The UnansweredReceipts tests, test_another_backups_missing_receipts_fail_a_restore and test_only_a_later_backup_that_cannot_be_read_fails_a_restore.
