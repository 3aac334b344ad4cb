# Under constant changes, records outstay their retention by over 20 s (open)

- **Found by** a model, testing the fixes.
- **How it showed.** With backdated rows of a dimension coming all the time, expired records stayed for about 22 s, and not 10.
- **Cause.** A restatement keeps its records for 20 s, since a subscriber's node computes older windows from them, and nothing says when all have.
- **Fix.** None. `retention_held_by` now names the reason. A shorter wait would leave slow subscribers with outdated or erased rows, which is worse.
  Skipping it while no merger has a follower would end the cursors of subscribers that are just reconnecting. Hiding the records from queries alone would make a window differ from its recomputation. None of these was built.
- **Test.** CutoffTest.RecordsGoWithinAboutTenSecondsUnderConstantChanges expects its last check to fail.
