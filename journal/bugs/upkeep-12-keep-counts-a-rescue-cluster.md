# `--keep` deleted the backup of a rescue cluster

- **Found by** a model, testing 0.5.0.
- **How it showed.** Nodes that had been given up were recovered apart, and backed up. The real cluster's `--keep 1` removed that backup.
- **Cause.** Both have one cluster id, and `--keep` went by that alone.
- **Fix.** It compares the incarnations in the backups' catalogs, which 0.5.0's backups have too.
- **Cost.** `--keep` reads each backup's catalog. Backups from before a recovery stay until the operator deletes them.
- **Test.** test_keep_counts_only_the_backups_of_its_incarnation.
