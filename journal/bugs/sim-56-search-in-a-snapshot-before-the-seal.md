# A search for lost cells read a snapshot from before the seal

- **Found by** the simulation, in steady seed 63611 on `f41d7587`. No release had it, as far as is known.
- **How it showed.** After one node's workers had stood still for 27 s, one group of a closed window lacked a record for good, in reads and for subscribers.
- **Cause.** A correction took a group's extreme, so the merger had that cell read again at its panes' counts of changes. The leader took the last snapshot that it had kept with that count. Lagging shards had just used old pinned cuts, so that was one from before the window's seal. A record that is saved ahead of the seal raises no count, and was missing.
- **Fix.** Such a snapshot must also be sealed through the time that is searched.
- **Test.** That seed takes the same steps up to the search, which now passes over that snapshot. The two tests of `KeptSnapshots` fail without the fix.
