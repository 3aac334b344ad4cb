# `EXISTS` with a range of time ran once for each row

- **Found by** a model, using the product as a newcomer would.
- **How it showed.** It took 158 s, and the same question as a `LEFT JOIN` a moment.
- **Fix.** [It runs as a join](../correlated-subqueries-as-joins.md).
- **Tests.** `sql/standard/correlated.sql`, and `query/tests/large_query_test.cpp`.
