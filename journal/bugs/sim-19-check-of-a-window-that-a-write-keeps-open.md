# The simulation took reported progress for the watermark

- **Found by** seed 448, one of 3,600.
- **How it showed.** A read gave no rows for the sliding window from 70 to 80, though a record at 72 was saved and the feed had reported progress beyond 80.
- **Cause.** The fault was the check's. It demanded every window that reported progress had passed. Now that [the watermark passes no running write](../holds-by-known-rows.md), it stood at 30 through all the seed's faults, and for 13 s after them, as subscribers were told.
  So the window was open, and no record lay within one slide of its end. Promise 5 shows such a record only in its first window.
- **Fix.** The check excuses an empty window only if both hold: after the read began, a subscriber was told that a running write held the watermark before the window's end; and no record in its last slide was known to be saved.
- **A second reader** found it sound for this seed, and looser than it could be: a stale notice counts, and records beyond the window's end are ignored.
  The long hold is probably that of a dead sender, whose 30 s begin again with each new leader of the clock. That was not confirmed.
- **Tightened since.** The excuse ends once any subscriber has been told, before the read, of a watermark at or past the window's end.
- **Rejected.** Asking the clock during the read would be exact, but would have shifted every seed's schedule, and so hidden this failure instead of judging it.
