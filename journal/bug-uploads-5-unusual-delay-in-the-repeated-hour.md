# A second timestamp with an unusual delay takes the wrong pass

**Found by** a model tester of the fixes. **It is open.**

**How it shows.** Readings are received within a minute, but one after 61 minutes, in the second pass of the hour that comes twice. Its time of receipt is saved in the first.

**Cause.** Such a time is placed by its distance from the event time in the rows so far, and this row looks just like them.

**Why it stays.** Holding the whole input would help only if a later row had such a delay too, and would stop a live pipe. Refusing every such time would stop each ordinary export of that night. Before the
fix of K13, every time of the first pass was wrong.

**Test.** `test_another_timestamp_that_is_an_hour_off_its_usual_distance_is_not_misplaced`, which is expected to fail.
