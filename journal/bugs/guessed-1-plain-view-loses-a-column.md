# After an upgrade, a plain view of 0.5.0 matched every row

- **Found by** a model, testing the fixes.
- **How it showed.** `advice NATURAL JOIN t_aside` became a cross join, and `aside_cause IN (SELECT aside_cause FROM t_aside)` always held. 0.5.0 answers both rightly.
- **Cause.** Since the fix of upkeep-13, a view that names no release is bound as of the earliest that gives its columns' types. That lacks `aside_cause`, so the join has no common column, or the name means the outer query's.
- **Fix.** Open.
- **Test.** `tests/upgrade/test_guessed_columns.py`.
