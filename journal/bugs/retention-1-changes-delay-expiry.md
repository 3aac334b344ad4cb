# Under constant changes, records outstayed their retention by over 20 s

- **Found by** a model, testing the fixes.
- **How it showed.** With backdated rows of a dimension coming all the time, expired records stayed for about 22 s, and not 10.
- **Cause.** A restatement keeps its records for 20 s, since a subscriber's node computes older windows from them, and nothing says when all have.
- **Fix.** Records and their windows vanish from reads on time, and stay on disk for the subscribers' 20 s. See [the table of holds](../table-of-holds.md).
  A shorter wait would have left slow subscribers with outdated or erased rows. Hiding the records from queries alone would have made a window differ from its recomputation.
- **Test.** `CutoffTest.RecordsGoWithinAboutTenSecondsUnderConstantChanges`.
