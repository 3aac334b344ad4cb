# keeper-1: an accepted loss emptied a lake's files of expired periods

A model tester found it, in 3 of 3 runs. After `recover --accept-loss`, a lake that had 510 expired records had none, and stayed `running`. The files were their only copy.

**Cause.** After a loss the sender writes every period again from the loss's start, bounded only by the table's cutoff. If no survivor knew the cutoff, that had gone back too.

**Fix.** The sender notes in the location, as `_expired`, each period that retention cuts into. After a loss it leaves the complete files before that alone.
A bound computed from the newest period and the retention was rejected, since it would also skip periods that still have their records. So was stopping the lake, which would stop every lake after any loss.

**What is left.** The note follows the cutoff, so a period that expired a moment before the loss, or while the store was failing, is not covered. And until the cutoff has caught up again, `erase` does not warn of the periods in between.

Two ways to close that were weighed, and neither was built. The cutoff could wait for the note, but then a lake that is disabled or failing holds records that it has long written, and the gap returns once its hold runs out.
Or a loss could spare every period that is due by the clock, but that would also keep from such a file an erasure that was still unsent.

**Test.** `test_an_accepted_loss_leaves_the_files_of_expired_periods_alone` in `tests/publications/test_lake_archives.py`. Without the fix it fails as it waits for the note, and the tester's script showed the loss itself. Its case of a failing store is marked as a known issue.
