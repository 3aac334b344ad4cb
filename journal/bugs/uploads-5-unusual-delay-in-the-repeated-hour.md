# A second timestamp with an unusual delay took the wrong pass

**Found by** a model tester of the fixes.

**How it showed.** Readings were received within a minute, but one after 61 minutes, in the second pass of the hour that comes twice. Its time of receipt was saved in the first.

**Cause.** Such a time was placed by its distance from the event time in the rows so far. But other rows' delays prove nothing of this one's.

**Fix.** The time is placed only if the column is an interval's other bound: its distance is exactly the step between the rows of a series. Otherwise the row is invalid, with the cause.
A constant distance alone would not do, since delays that are written in whole minutes are constant too. Nor does the order of the column: one meter's receipts are in order by either reading.

A column that is one step after the event time in nine rows of ten is taken for the interval's end, whatever its name. A time of receipt that is exactly that cannot be told from one.

**Cost.** An export with a time of receipt in local time no longer loads whole on that night. It needs offsets, or `--ignore` for that field. Until a column is known to be a bound, each row's key is hashed once more.

**Tests.** `test_another_timestamp_that_is_an_hour_off_its_usual_distance_is_not_misplaced`, which failed before, and `RepeatedHour.AnotherTime*`.
