# Finals stopped for good at a damaged file that had been repaired

- **Found by** the simulation, in seed 102866, as a damaged file that stayed on a disk.
- **How it showed.** A leader met a flipped bit, and had a sound copy from a peer 40 ms later. But no view of the table got another final, and the damaged file was never deleted.
- **Cause.** A leader keeps the snapshots that it has answered from, and prefers those from which it has scanned a base, at any age. Each use keeps them longer. One scan from them had succeeded and another met the damage, so the merger's retries chose the same snapshots 232 times in 67 s. Only a new leader would have ended that.
- **Fix.** Snapshots from which an answer has failed are not chosen again. A full queue does not count as a failure.
- **How it was found.** The file had left the manifest, so the search was for its last owner, by a backtrace at its destructor.
- **Test.** `RecentSnapshots.AreNotChosenAgainOnceAnAnswerFromThemHasFailed` has the rule. On the commit that showed it, the seed fails without the fix, and passes with it after one failed answer.
