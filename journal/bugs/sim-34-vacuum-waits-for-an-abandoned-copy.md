# VACUUM waited for ever for a follower's copy of a pane set that its merger had left

- **Found by** the simulation, in seed 104514 on `a52d10f2`, as a statement that had no answer in ten minutes.
- **How it showed.** No `VACUUM` of the table ended, and one node kept three panes from before the erasures. Reads were not affected.
- **Cause.** A new view replaced a pane set by a wider one. Each replica keeps a view with its old set until the new one has caught up with that. Both sets were suspended on the merger, which therefore left the old one at once. A follower had missed that suspension, and still had the old set's panes. The new set never caught up, so it never left them, and nobody could send it purged ones. The merger told followers to give up only the suspended sets that it still held.
- **Fix.** The merger tells a follower to give up the panes of any set that it does not merge, whether that is suspended or gone. It spares a part that it has just given up to other shards, since those may inherit from its followers.
- **How it was found.** Only `VACUUM` is given 600 s. Counting the steps of each node's purge showed that one of seven never passed the panes.
- **Test.** `LargeSets.VacuumDoesNotWaitForTheCopyOfASetThatASuspendedOneHasReplaced`. On the commit that showed it, the seed passes with the fix.
