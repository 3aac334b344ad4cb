# With every copy damaged, a backup said only that there was no majority

- **Found by** a model tester of the fix of [tools-63](tools-63-backup-fails-on-a-bad-block.md), which caused it.
- **How it showed.** It had named the damaged file before.
- **Cause.** The node turned the error into one to try again, and the command kept none of those.
- **Fix.** The command turns it, and names the last damage if it gives up.
- **Cost.** It takes 30 s to give up.
- **Test.** `test_a_backup_names_damage_that_every_copy_has`, seen to fail.
