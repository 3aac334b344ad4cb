# A log outgrew the simulation's slack by 4 KiB

**Open.** It loses nothing, and no seed of the present code is known to show it.

- **Found by** seed 238 of af2be77b. Later changes have shifted that seed.
- **How it shows.** All disks failed to write tables. A node's log reached 1,540 KiB, where the check allows the 1,280 at which it is full and 256 more.
- **What was measured.** Once the node said that it was full, it wrote 18 frames of 4 KiB, and none had a table's command. The 232 KiB for tables came between passing the limit and saying so.
- **Probable cause.** A log that waits only for commits takes entries beyond its limit on purpose (`Host::note_whether_full`), and the check counts those against its slack. That was not confirmed.
- **Why it is open.** The check was left as it is. Either that excess needs a stated bound, or the check must count from when the log is declared full.
