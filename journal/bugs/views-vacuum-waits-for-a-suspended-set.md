# VACUUM waited for good beside a set that had outgrown its memory

- **Found by** the simulation, once its sets could outgrow their memory.
- **Cause.** The merger drops such a set's panes, and so has nothing to purge. Its followers kept their copies, erased keys included, and a purge reaches those only in a newer copy.
- **Fix.** A merger answers a follower that has panes of a suspended set with an empty copy.
- **Test.** `LargeSets.VacuumDoesNotWaitForTheCopiesOfASuspendedSet`.
