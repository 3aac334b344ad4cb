# AND did not guard across a join

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** `is_number AND value::int > 0` failed on a value that the first term rules out, when the two were from different tables.
- **Cause.** Each term was pushed down as far as it could go, whatever became of the terms before it.
- **Fix.** A term that can fail goes only where all earlier terms of its AND have gone. That alone would lose filters, and turn hash joins into nested
  loops. So a weaker form, `unless failing`, goes ahead and lets a batch pass if the term fails on it; and a join uses the equalities of its condition
  as further keys until one fails. Keys that give NULL in place of an error were rejected: they would drop a row that should have raised it. The first
  try forgot that a decorrelated subquery's keys guard its condition. A join's only key is computed for a side before it is known whether the other
  side's guards pass any row, so its error waits until that side shows a row with a key.
- **Cost.** A guarded term is computed twice for the rows that pass it. A join whose guarded key does fail on some row goes on by its other keys
  alone, and one with no other key cannot spill.
- **Test.** `tests/sql/streams/guards.sql` and `test_random_guards_hold_and_hide_no_error`.
