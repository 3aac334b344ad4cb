# keeper-3: a backup beside `DROP COLUMN` restored NULLs in a `NOT NULL` column

A model tester found it, every time. The backup read the catalog, the column was dropped, and later records were copied under the earlier definition.

**Cause.** Nodes compare only the number of columns, which a drop leaves as it is.

**Fix.** Before it writes its manifest, a backup reads the catalog again, and starts over if a table has lost a `NOT NULL` column. It already did that for a finalized upgrade.
The first fix did so for any column. The fault run, which drops columns steadily, then had a backup fail at its third start. Later records may lack a value of any other column, so those need no new start.

**Test.** `test_a_backup_starts_over_if_a_column_is_dropped` in `tests/operations/test_backup_locations.py`.
