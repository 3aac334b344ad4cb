# A time that was listed after `*`, or in a `UNION`, escaped the check of the repeated hour

- **Found by** a model tester of the fix of [drivers-80](drivers-80-parameters-of-insert-select.md). 0.3.0 has it too.
- **How it showed.** A batch with the same local time twice kept one row, and gave no error.
- **Cause.** The place in the list was counted before `*` was expanded, and a set operation has no list of its own.
- **Fix.** Both sides of a set operation are searched, and any parameter after a `*` may be the event time. `to_timestamp` within a query stays as a cast there does, and chooses as PostgreSQL does, so that case of the tester's script still exits with 1.
- **Cost.** None.
- **Test.** `test_a_time_that_is_listed_after_a_star_is_watched` and a case of `test_a_drivers_batch_without_a_zone_does_not_lose_a_pass`, both seen to fail.
