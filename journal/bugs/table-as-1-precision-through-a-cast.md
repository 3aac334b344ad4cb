# CREATE TABLE AS kept a precision that a cast had removed

**Found by** comparing with PostgreSQL.

**How it showed.** With `n numeric(4,1)`, `CREATE TABLE c AS SELECT * FROM (SELECT n::numeric FROM t) q` made a `numeric(4,1)`. A later 1.234 was stored as 1.2.

**Cause.** A column's precision and length were found by following it through the plan, where a cast that changes no value leaves no trace.

**Fix.** The binder carries them with the columns' names. So casts in subqueries and views now count too.

**What still differs.** PostgreSQL also keeps them through `UNION`, `CASE` and `coalesce` if all branches agree. Here such a column has no limit.

**Tests.** `tests/sql/standard/table_definitions.sql`.
