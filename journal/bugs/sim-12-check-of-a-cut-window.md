# The simulation wanted a change of a window that retention had already cut

- **Found by** the simulation, in one of 3,600 seeds, and then in seed 100325.
- **How it showed.** The cutoff had come to second -36 by 57.5 s. The retention was lengthened at 60.9 s, and a record of second -35.3 was saved at 62.9 s. The check wanted it in the topic's window from -46 to -34.
- **Cause.** The check was wrong. That window had lost its other records before this one came, and its view is no roll-up, so nothing can restate it. The topic rightly kept its last whole version.
  The fix of [sim-10](sim-10-destination-misses-a-change.md) removed an excuse that had covered this case too.
- **Fix.** A window of a view without a roll-up is not owed a record or a correction, if the clock had been seen to cut that window before it was sent. A change that came first is owed as before, however soon the cutoff followed.
  The first attempt went by a change's first try. In seed 100325 that one was `expired`, and a replay was saved after the lengthening. So it goes by the try whose outcome says that it saved the change.
- **Test.** Both seeds pass with the new check and the same schedules.
- **The check was right after all.** The record had been acknowledged, and the destination never heard of it. That is [stress-6](stress-6-record-in-a-cut-published-window.md). The table now refuses such a record, and the excuse is gone from the check.
