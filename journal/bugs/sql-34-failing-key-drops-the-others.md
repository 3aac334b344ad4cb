# One failing key made a join a nested loop

- **Found by** a model tester of the fixes.
- **How it showed.** A join of 20,000 rows a side with two guarded equalities, of which one could not fail on its data, took over 8 s.
- **Cause.** When a tentative key failed, all were dropped. Since the last fix of answers-1, equalities of sums are among those.
- **Fix.** Only the keys that fail are dropped.
- **Cost.** A join may build its index again for each such key.
- **Test.** `test_a_guarded_key_that_fails_leaves_the_others`, seen to fail.
