# INSERT ... SELECT refuses a true duplicate in the repeated hour (open)

- **Found by** a model tester of the fixes
- **How it showed.** It gave `22007` and stored nothing, though the event times had offsets. The fix of drivers-51 brought that in.
- **Cause.** A conversion from `timestamp` in any column makes the event time suspect.
- **Fix.** Not tried. Only the event time's own expression should count.
- **Cost.** None.
- **Test.** test_a_true_duplicate_is_taken_beside_another_local_time is expected to fail.
