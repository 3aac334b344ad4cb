# A second timestamp took a time that spring skips

**Found by** a model tester of the fixes.

**How it showed.** With a zone, 02:30 on the night when the clocks go forward was saved as 03:30, in any timestamp column but the event time.

**Cause.** Only the event time was checked.

**Fix.** Every timestamp column is. The time at which the clocks go forward is let through, since intervals end there, and it is the same instant by either offset.

**Cost.** None.

**Test.** `RepeatedHour.AnotherTimeThatSpringSkipsIsRefusedUnlessItIsTheChange`.
