# `ts BETWEEN $1 AND $1 + interval '1 day'` was refused

- **Found by** a model tester of the fixes.
- **How it showed.** `42883`, with a parameter that had no type.
- **Cause.** Both bounds were bound before the first comparison, so the sum made `$1` an interval.
- **Fix.** The first comparison types its parameters before the second bound is read.
- **Cost.** None.
- **Test.** "the first bound of BETWEEN types a parameter" in `tests/sql/test_protocol.py`, seen to fail.
