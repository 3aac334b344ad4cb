# A query of the records set aside took three times the memory

- **Found by** a model tester of storage.
- **How it showed.** `count(*)` over 12 million late rows took 868 MiB of 256.
- **Cause.** To show each content once, the reader remembered every distinct row, uncharged. So did a backup.
- **Fix.** It finds the repeats in passes, each over as wide a range of digests as fits in its share of the query's memory, and keeps a bit for each row.
- **Cost.** More passes when the rows outnumber that share. They read two columns, or all of them if the table has an open column.
- **Test.** `test_a_count_of_many_records_set_aside`, `Repeats.AreAllButTheFirstArrivalsInAnyMemory`.
