# `UPDATE` and `DELETE` stored the system's rows in a user's table of the same name

- **Found by** a model tester of the fix of [drivers-57](drivers-57-view-hid-the-system-catalog.md), which brought it. No release has it.
- **How it showed.** After a `DELETE` from a user's table named `pg_type`, that table held the rows of the system's, and its own were gone.
- **Cause.** The statement wrote to the user's table, but read its rows by the lookup of a query, which now prefers the system's relations.
- **Fix.** It reads from the schema `public`, where it writes.
- **Cost.** None.
- **Test.** `test_a_table_that_is_named_like_a_system_relation_keeps_its_rows`, seen to fail.
