# The simulation wants a change of a window that retention had already cut (open)

- **Found by** the simulation, in one of 3,600 seeds.
- **How it showed.** The cutoff had come to second -36 by 57.5 s. The retention was lengthened at 60.9 s, and a record of second -35.3 was saved at 62.9 s. The check wanted it in the topic's window from -46 to -34.
- **Cause.** The check is wrong. That window had lost its other records before this one came, and its view is no roll-up, so nothing can restate it. The topic rightly kept its last whole version.
  The fix of [sim-10](sim-10-destination-misses-a-change.md) removed an excuse that had covered this case too.
- **Fix.** None yet. A destination should not be owed a record that was sent after the cutoff had passed its window's start.
- **Test.** Seed 1780, expected to fail.
