# After an upgrade, a plain view of 0.5.0 matched every row

- **Found by** a model, testing the fixes.
- **How it showed.** `advice NATURAL JOIN t_aside` became a cross join, and `aside_cause IN (SELECT aside_cause FROM t_aside)` always held. 0.5.0 answers both rightly.
- **Cause.** Since the fix of upkeep-13, a view that names no release is bound as of the earliest that gives its columns' types. That lacks `aside_cause`, so the join has no common column, or the name means the outer query's.
- **Fix.** Of the releases that fit, the latest is taken. A view that gets its columns' number and types as of 0.5.0 therefore answers as it did in 0.5.0. Merely reversing the order brought upkeep-13 back, since the search ends at the first release whose columns are today's.
- **Cost.** Nothing tells such a view from one of 0.4.0 with the same text and columns, so that one also keeps the meaning that 0.5.0 gave it.
- **Test.** `tests/upgrade/test_guessed_columns.py`.
