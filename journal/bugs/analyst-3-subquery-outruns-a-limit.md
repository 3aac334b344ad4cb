# A correlated subquery made a recursion fail, or run for ever

- **Found by** a model tester that had not written the code.
- **How it showed.** `SELECT n, (subquery) FROM powers LIMIT 20` gave `22003`. `(SELECT a FROM fib WHERE i = t.id LIMIT 1)` never ended.
- **Cause.** The join read its input ahead, and threw the error of a row that nobody needed. To answer many outer values at once, `LIMIT 1` became a `Distinct`, which reads all its input.
- **Fix.** The error waits until the earlier rows are out. The `Distinct` stops once every outer value has its row, and any other such limit over a recursion runs once for each value.
- **Window functions** still read all of an endless recursion. Now a window without a partition or an order gives the rows that no later one can change. It looks after each piece of input up to 1,024 rows, and then whenever they have doubled, so the work at most doubles.
  Beyond that size it may read twice the rows that a `LIMIT` needs, and meet an error there that PostgreSQL would not. A sorted window, or a frame without an end, needs all rows there too.
- **Tests.** `tests/sql/standard/recursive.sql`, and `test_a_limit_ends_a_recursion_under_a_window_function`.
