# A restore lost rows set aside, if the table had its own column `aside_at`

- **Found by** a model tester of the operator's tools.
- **How it showed.** A table of 0.1.0, which allowed that name, came back with 500 of its 1,000 late records, and the restore reported success.
- **Cause.** The restore orders those rows by `aside_at`. It looked for the name, found the table's own column, and read that as times.
- **Fix.** It looks only among the columns that are added. Nothing else finds those by name. The backups were whole, so restoring again gives all the rows.
- **Cost.** None.
- **Test.** Chunks.RowsSetAsideComeInTheirOrderThoughTheTableHasAnAsideAtOfItsOwn, which failed before.
