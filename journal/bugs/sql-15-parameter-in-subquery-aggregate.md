# A parameter in a subquery's aggregate was not found

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** `sum(kw * $1)` in a correlated subquery gave 42P02, and so did a column from two levels out.
- **Cause.** To learn an aggregate's value over no rows, the planner compiled its inputs, before parameters had values.
- **Fix.** It puts NULLs in their place first.
- **Cost.** None.
- **Test.** The end of `tests/sql/standard/subqueries.sql`.
