# A file with the newest row first swapped two readings of the repeated hour

**Found by** a model tester of the clients, in 2 of 3,384 random uploads.

**How it showed.** Half-hourly rows ran from 04:15 back to 02:45, 02:15, 02:45. The two at 02:45 swapped their times, and the load exited with 0.

**Cause.** Rows after the hour were ignored until their series had been in it, so three evenly spaced rows passed for two passes. The property test reversed only whole nights, where the rows before the hour give it away.

**Fix.** The reader remembers the series that were last seen in the five hours after it. One that enters it from there proves nothing, and counts as disorder of the input. A row before the hour clears that, so overlapping exports still load. A reversed part that is wholly within the hour cannot be told from an ordered one.

**Cost.** A hash for rows near the change, and up to 9 MiB.

**Tests.** `RepeatedHour.NoPartWithTheNewestRowFirstMovesAReading`.
