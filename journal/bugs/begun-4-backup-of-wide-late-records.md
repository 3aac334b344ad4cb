# A backup of what a very wide table has set aside takes nodes past their memory (open)

- **Found by** a model tester of the fix of [tools-50](tools-50-restated-after-a-restore.md). 0.3.0 has it too, and that fix seems to add a little.
- **How it showed.** With 100,000 late records and 900 columns added since, nodes reached 473 to 560 MiB of 256, and 284 with 400 columns.
- **Cause.** By the code, they are read with every column, in batches that are bounded in rows, for several partitions at once.
- **Fix.** None was built.
- **Cost.** None.
- **Test.** `test_a_backup_of_what_a_wide_table_has_set_aside` is expected to fail.
