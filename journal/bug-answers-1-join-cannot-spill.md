# A join no longer spilled if its computed equality was not first

- **Found by** a model tester of the fixes.
- **How it showed.** `ON a.id = b.id AND a.ts = b.ts + interval '1 hour'` gave 53200 on 3M rows, which 0.3.0 answered.
- **Cause.** The fix of sql-11 made no key of a later equality that can fail, and only keys let a join spill.
- **Fix.** An equality of sums and differences is a key again, unguarded, since it fails only at the end of a range. **Left:** one with a product or a cast
  is still no key for spilling. Writing it first helps.
- **Cost.** An overflow in such a sum is raised even if an earlier term rules its row out.
- **Test.** `test_a_join_spills_by_an_equality_that_is_not_its_first_term`, whose second case is expected to fail.
