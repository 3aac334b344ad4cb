# A correlated subquery made a recursion fail, or run for ever

- **Found by** a model tester that had not written the code.
- **How it showed.** `SELECT n, (subquery) FROM powers LIMIT 20` gave `22003`. `(SELECT a FROM fib WHERE i = t.id LIMIT 1)` never ended.
- **Cause.** The join read its input ahead, and threw the error of a row that nobody needed. To answer many outer values at once, `LIMIT 1` became a `Distinct`, which reads all its input.
- **Fix.** The error waits until the earlier rows are out. The `Distinct` stops once every outer value has its row, and any other such limit over a recursion runs once for each value.
- **What is left.** A window function over an endless recursion still reads all of it, so only a timeout ends it.
- **Test.** `tests/sql/standard/recursive.sql`.
