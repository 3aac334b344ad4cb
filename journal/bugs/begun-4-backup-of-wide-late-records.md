# A backup of what a very wide table has set aside takes nodes past their memory

- **Found by** a model tester of the fix of [tools-50](tools-50-restated-after-a-restore.md). 0.3.0 has it too, and that fix seems to add a little.
- **How it showed.** With 100,000 late records and 900 columns added since, nodes reached 473 to 560 MiB of 256, and 284 with 400 columns.
- **Cause.** By the code, they are read with every column, in batches that are bounded in rows, for several partitions at once.
- **Fix.** It had nothing to do with backups, or with records set aside. A block is bounded in bytes when it is written, but is read with all the columns that have been added since.
  Every scan now reads a block in parts of at most 4 MiB.
- **Cost.** None for a block that is read as wide as it was written. Otherwise its old columns are opened once for each part.
- **Test.** `test_a_backup_of_rows_that_have_gained_many_columns`, seen to fail.
