# An `INSERT` with `now()` in a key was called safe to repeat

- **Found by** a model, reading the code.
- **How it showed.** It ended in `57P03` with rows on their way, so a retry could store each reading at two times.
- **Cause.** `now()` is a constant once it is bound, so nothing knew of it.
- **Fix.** A statement that uses the clock is bound again at another time. If what flows into its keys differs, its errors after a write are `40003`. A `now()` in another column or a condition keeps `57P03`.
- **Cost.** Such a statement is bound twice, and a driver's batch once more.
- **Test.** `tests/sql/test_interrupted_writes.py`, seen to fail without the fix.
