# INSERT ... SELECT refused a true duplicate in the repeated hour

- **Found by** a model tester of the fixes.
- **How it showed.** It gave `22007` and stored nothing, though the event times had offsets. The fix of drivers-51 brought that in.
- **Cause.** A conversion from `timestamp` in any column made the event time suspect. So did a constant or parameter of another column that equalled it.
- **Fix.** Only the event time's own expression counts, and parameters are noted by their numbers.
- **Cost.** None.
- **Test.** `test_a_true_duplicate_is_taken_beside_another_local_time` and `test_only_the_event_time_of_listed_values_is_watched`, which were seen to fail.
