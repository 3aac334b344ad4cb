# `(a, b) = (SELECT ...)` was called a syntax error

- **Found by** a model's random comparison with PostgreSQL 15.
- **How it showed.** `42601`, "subquery must return only one column", for valid SQL.
- **Cause.** The subquery was bound as a scalar one.
- **Fix.** It is refused by name, with `0A000`.
- **Cost.** None.
- **Test.** `tests/sql/streams/refusals.sql`.
