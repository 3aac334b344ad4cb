# After `ADD COLUMN`, a cached `SELECT *` failed for good in JDBC and asyncpg

- **Found by** a model tester of the clients.
- **How it showed.** `0A000`, "cached plan must not change result type", on every run until the connection was closed.
- **Cause.** These drivers drop their cached statement only if the error names PostgreSQL's routine `RevalidateCachedQuery`.
- **Fix.** The error has that field.
- **Cost.** None.
- **Test.** `test_asyncpg_prepares_a_statement_again_after_a_new_column`, written with the fix. The failure was seen on real processes.
