# An open cursor gave erased rows after `VACUUM`

- **Found by** a model, testing cursors.
- **How it showed.** A cursor had given one row. Another session erased a meter and ran `VACUUM`, and the cursor then gave all 200 of that meter's rows.
  Since [a write has its session's cursors read first](tclients-2-cursor-sees-later-writes.md), so does one that had given none before such a write. Otherwise one that has not begun gives no erased row.
- **Cause.** Rows that a query has buffered, sorted or kept are not checked against later erasures. By the code, its spill files can have them too.
- **Fix.** `VACUUM` ends the cursors and suspended portals that are older than the erasure, with `72000`, and waits for such statements that are running. See [the decision](../purged-means-no-reader.md#cursors).
- **Cost.** One request to each node for each `erase`.
- **Test.** PurgeTest, and test_a_vacuum_ends_a_suspended_portal.
