# An INSERT invited a retry though now() reached its key

- **Found by** a model, testing the fixes.
- **How it showed.** `EXECUTE p(now())` saved 52 of 100 records while some partitions had no majority, and ended in `57P03`. After the retry the table had 152.
- **Cause.** `run_execute` evaluates its arguments before the `INSERT` is bound, so that saw only constants. And only values were traced into the key, though a series' stop or a condition decides what `max` gives.
  The same held for `LIMIT`, `DISTINCT ON`, window functions and scalar subqueries, and for a reference table that the same transaction had filled from `now()`.
- **Fix.** The arguments are evaluated at the later time too. Where a key depends on which rows there are, all that makes those rows is compared.
  An `INSERT` that reads reference tables is not repeatable if its transaction has used the clock and has changes to commit.
- **Cost.** A `now()` in another column under such an operator, or in such a transaction, gives `40003` where `57P03` would do.
- **Test.** `sql/test_keys_from_the_clock.py`.
