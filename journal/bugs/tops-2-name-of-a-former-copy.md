# An erased key came back if its table had taken the name of a former copy

- **Found by** a model tester.
- **How it showed.** A backup had `t` and its copy `old`. Both were dropped, and `t` was restored. A key was erased, and `t` was renamed to `old`. The next restore of `t` had the key.
- **Cause.** The first fix of [restores-8](restores-8-erasure-in-a-copy.md) took any table with the name of the backup's copy for that copy.
- **Fix.** From layout 7, a table itself knows which others it is not.
- **Cost.** None. Until an upgrade is finalized, a restore applies only what backups know, and still goes by their names.
- **Test.** test_a_table_that_takes_a_former_copys_name_is_still_itself.
