# An erasure swallowed the next customer's rows

- **Found by** a model, testing 0.5.0.
- **How it showed.** After `erase` of a key with announced tariffs, 24 of 25 new tariffs were acknowledged and stored nowhere.
- **Cause.** Stored rows ahead of the call got lasting rules, which were merged across their gaps.
- **Fix.** They get tombstones, and the rules of 0.5.0 lapse at a `VACUUM` that the leader asks for. See [the decision](../erasure-in-order.md).
- **Cost.** One more search for each call, and a log entry if it finds rows. A replay saves such a row again.
- **Test.** test_new_rows_are_saved_at_and_between_the_times_of_rows_that_lay_ahead, and the two tests after it.
