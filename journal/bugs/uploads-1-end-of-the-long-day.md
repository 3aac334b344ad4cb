# The end of a day of 25 hours was saved an hour early

**Found by** a model tester of the fixes, before their release.

**How it showed.** Daily totals had a second timestamp at midnight in Santiago, where the hour that comes twice ends. It was saved as 23:00.

**Cause.** The fix of K13 placed the hour's end by its distance from the event time, for files that end the first pass's last interval there. The other days had 24 hours.

**Fix.** The hour's end means what it says, unless the row's event time is in that hour too.

**Cost.** None.

**Test.** `RepeatedHour.ADayThatEndsWithTheHourHasTwentyFiveHours`, which failed before.
