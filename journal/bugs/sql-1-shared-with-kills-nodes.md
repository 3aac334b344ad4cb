# A shared WITH query that failed killed the leaders

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** One `SELECT` over a table with a value that did not cast ended two or three nodes.
- **Cause.** That of [sql-2](sql-2-shared-with-swallows-error.md). Asked again, the failed stream split a plan that it had split already, and sent the
  leaders a malformed fragment.
- **Fix.** The same.
- **Cost.** None.
- **Test.** `tests/sql/standard/failures.sql`.
