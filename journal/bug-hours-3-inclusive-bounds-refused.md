# Some inclusive bounds are refused in the repeated hour (open)

- **Found by** a model tester of the fixes
- **How it showed.** A night whose event time is the inclusive end, such as 02:14:59, got 400. It loaded before the fix of uploads-5.
- **Cause.** Only a positive length is rounded, and only to whole minutes.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** test_a_start_is_placed_by_an_inclusive_end is expected to fail.
