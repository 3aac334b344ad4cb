# A lake's readers showed a dropped column's values in a new column

- **Found by** the author of [`DROP COLUMN`](../drop-column.md), who left it as a caveat in the manual.
- **How it showed.** After `DROP COLUMN x` and `ADD COLUMN x`, DuckDB with `union_by_name` gave the dropped values as those of the new `x`, where the table has NULL.
- **Cause.** A file is written again only when its records change, and readers match columns by name, mostly in any case.
- **Fix.** While a table has a lake, the catalog refuses with `2BP01` a change that gives it a live and a dropped column whose names are equal but for case. The check is part of applying the change, so a lake that is created meanwhile counts too.
  It also refuses a name that was dropped before the lake began, since the catalog does not record which came first.
- **Rejected.**
  - Writing all files again. Those of expired periods cannot be, and readers would be wrong until it was done.
  - Refusing the drop. Most drops are harmless, and a lake that is dropped cannot go on in its location.
- **Test.** `test_no_column_takes_a_name_that_earlier_files_keep`.
