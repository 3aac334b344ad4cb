# `CREATE TABLE IF NOT EXISTS` failed for an upgraded stream table whose name has 63 bytes

- **Found by** a model tester of the change that refuses such names, which brought it. No release has it.
- **How it showed.** `42622`, where 0.3.0 skipped the statement.
- **Cause.** The name was checked before its existence.
- **Fix.** Only a name that is not taken is checked.
- **Cost.** None.
- **Test.** `test_a_table_with_a_long_name_shows_its_records_set_aside`, seen to fail. It takes the name with a reference table.
