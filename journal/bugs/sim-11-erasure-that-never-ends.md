# An erasure that may cut a stacked window did not end

- **Found by** the simulation, in one of 3,600 seeds.
- **How it showed.** An `erase` that began in the last seconds of the faults had neither returned nor failed ten minutes after them. Writes and finals went on, and retention stood still.
  Its `before` could cut a window of a sliding roll-up by the key, which stood on a view on another such roll-up.
- **Cause.** Four savers shared a node, and one `VACUUM` after another wanted them all. Their turn went to whichever looked first once it was free.
  The upper roll-up's saver was ready at 95 s and got its first turn at 664 s, after twelve batches of the others. Those grew from 10 s to 145 s, since the call's hold kept ever more records.
- **Fix.** A saver yields to all that have waited since before its last batch ended. One that leaves the turn unused for 10 s loses its place, so a long save of new windows holds up nobody for longer.
  [The rests are gone too](sim-9-erasure-waits-for-a-stack.md) while an erasure waits.
- **What else was weighed.** A strict queue would wait up to half a second for each next saver to look, which adds up with hundreds of roll-ups. Now only the last of a round is waited for.
- **Cost.** That half second for each round.
- **Test.** `Savers.NoneHasTwoTurnsWhileAnotherWaits` in `cluster_sim/tests/savers_test.cpp`. Without the fix, the turns went `acbaaddcaddc`.
