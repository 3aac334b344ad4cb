# `--keep` removed the only backup of a table that was being restored

- **Found by** a model, reading 0.5.0.
- **How it showed.** A restore was killed, and the next `backup --keep 1` left its table out and removed the backup that had it.
- **Cause.** That backup counted as any other.
- **Fix.** One that leaves a table out removes none.
- **Cost.** Backups pile up until the restore is finished, or its tables are dropped.
- **Test.** test_keep_spares_the_backup_of_an_interrupted_restore.
