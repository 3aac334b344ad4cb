# An INSERT invites a retry though now() reaches its key

- **Found by** a model, testing the fixes.
- **How it showed.** `EXECUTE p(now())` saved 52 of 100 records while some partitions had no majority, and ended in `57P03`. After the retry the table had 152.
- **Cause.** `run_execute` evaluates its arguments before the `INSERT` is bound, so that sees only constants. And `for_each_origin` follows only the start of a `generate_series`, though its greatest value depends on the stop.
- **Fix.** None: it is open.
- **Test.** `sql/test_keys_from_the_clock.py`.
