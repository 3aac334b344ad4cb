# Parameters in `IN`, `BETWEEN` and rows took the wrong type

- **Found by** a model's random comparison with PostgreSQL 15.
- **How it showed.** `$1 BETWEEN 1 AND $2`, `$1 IN ($2, 1)` and `1 BETWEEN 2 AND $1` gave `42883`. In `day IN ($1, now())` the parameter became a date, which
  cut off its time.
- **Cause.** A parameter's type was read from the whole expression, after comparisons had been folded away, and each comparison saw it without the type that the
  one before had given it. A list's parameters took the tested value's type, not the list's.
- **Fix.** Each call notes the types that it gives, and takes those given so far. A list has one type, as in PostgreSQL.
- **Cost.** None.
- **Test.** "parameters are typed in lists, ranges and rows" in `tests/sql/test_protocol.py`. The failures were seen on real processes.
