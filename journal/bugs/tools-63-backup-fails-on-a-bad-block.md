# One replica's bad block failed a backup

- **Found by** a model tester of the operator's tools.
- **How it showed.** The backup ended with a checksum error, where a query turned to another replica.
- **Cause.** The error reached the command as damage, which is not tried again.
- **Fix.** The command treats it as the views do, so the partition is copied from its next leader.
- **Cost.** None.
- **Test.** `test_a_backup_turns_from_a_damaged_replica`, seen to fail.
