# A join no longer spilled if its computed equality was not first

- **Found by** a model tester of the fixes.
- **How it showed.** `ON a.id = b.id AND a.ts = b.ts + interval '1 hour'` gave 53200 on 3M rows, which 0.3.0 answered.
- **Cause.** The fix of sql-11 made no key of a later equality that can fail, and only keys let a join spill.
- **Fix.** A join spills by its tentative keys too. If one fails, no part has been joined yet, so it starts again from the spilled rows with its other keys. The
  first try made unguarded keys of sums: that left out products and casts, and raised overflows in rows that a guard rules out.
- **Cost.** A join whose only key is guarded by both sides, and does fail on some row, must fit in memory.
- **Test.** `test_a_join_spills_by_an_equality_that_is_not_its_first_term` and `test_a_join_that_has_spilled_goes_on_after_a_guarded_key_fails`.
