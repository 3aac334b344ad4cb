# A slow backup lacked a window of a stacked roll-up

- **Found by** a model, testing 0.5.0.
- **How it showed.** A day closed, and its hours expired, between the copies of `daily` and `hourly`. The restore had neither.
- **Cause.** Roll-ups were copied in the order of their names.
- **Fix.** Each is copied after its source. A window is saved before its input expires, so one of the two copies has it.
- **Cost.** None.
- **Test.** test_a_window_that_closes_between_the_copies_of_two_rollups_is_in_one.
