# A new roll-up that joins a colocated dimension could not save for a minute

- **Found by** the simulation, in one of 3,600 seeds, and then in seed 100040.
- **How it showed.** A view on a new joining roll-up waited 4 s for its first finals. The roll-up's saver said that no partition had a majority, though no fault was under way.
- **Cause.** The change log keeps each late record with the states of the dimensions that views joined then. The roll-up was the first view to join one, and a late record from just before it had no number yet.
  Whoever followed that restatement asked the change log for the record, and could not join it. That error counts as a passing one, so the pull tried again for its 4 s, and so did the next, until the log forgot the record.
- **Wrong guesses.** The node's restart and the fix of [joins-4](joins-4-read-has-half-a-change.md) had no part in it. Logging the errors that the pull had swallowed showed the cause.
- **Fix.** For a reader that joins a dimension, the change log reaches back only to when views began to join it. The window is then computed from its records, as after any other gap in that log.
- **Cost.** None.
- **Test.** `Savers.ANewRollupJoinsADimensionThatNoViewJoinedWhenALateRecordCame`. Both seeds pass with this change alone.
