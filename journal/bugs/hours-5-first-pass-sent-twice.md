# A first pass that was sent twice was taken for the second

- **Found by** a model, testing the fixes to Kafka's local times.
- **How it showed.** A meter sent the first pass of the repeated hour twice, and never the second. Four copies were stored an hour later. Loads did the same in 0.5.0.
- **Cause.** Two rising runs proved the two passes, whatever their values.
- **Fix.** A second run whose lines are those of the first, though its values vary, proves nothing, and the hour is refused. It counts only if other series show a true second pass,
  and, where series take turns, if it did not follow its first at once. Refusing it always would stop large files, in which some meter repeats its small values by chance.
- **What cannot be told.** A meter whose values do not vary sends the same bytes either way, and so does one that repeats them by chance among sound ones. Those are taken as two passes.
- **Cost.** A series in the hour takes 56 bytes instead of 48.
- **Test.** `RepeatedHour.AFirstPassThatIsSentTwiceIsNotTakenForTheSecond`.
