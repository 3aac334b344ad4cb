# Some inclusive bounds were refused in the repeated hour

- **Found by** a model tester of the fixes.
- **How it showed.** A night whose event time is the inclusive end, such as 02:14:59, got 400. It loaded before the fix of uploads-5.
- **Cause.** Only a positive length was rounded, and only to whole minutes.
- **Fix.** A length of either sign may be just short of a step that is whole minutes, or divides a minute. It may lack only a quarter of the step, since with readings every second any short delay would pass for a bound.
- **Cost.** None.
- **Test.** `test_a_start_is_placed_by_an_inclusive_end`, `RepeatedHour.AnotherTimeThatBoundsAnIntervalIsPlaced` and `RepeatedHour.AnInclusiveBoundOfAShortIntervalIsPlaced`, which were seen to fail.
