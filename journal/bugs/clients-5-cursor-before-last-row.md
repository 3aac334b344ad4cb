# A join gave a window's cursor before its last rows

- **Found by** a model tester of the clients.
- **How it showed.** `subscribe() LEFT JOIN` with a second condition gave the row with the cursor before the unmatched rows. A subscriber that resumed from it
  missed those.
- **Cause.** The cursor is put on the last row before the join, which may reorder rows and repeat them.
- **Fix.** The plan tells each join which columns hold the cursor, and a stage around the join holds back the last row that has one, and clears it in the
  others. Conditions on the cursor stay behind the join. Keeping the order of rows in the join would not have been enough: a last row with two matches still had
  two cursors. A value that is computed from the cursor before a join cannot be followed, and is refused.
- **Cost.** The row with the cursor comes in a batch of its own.
- **Test.** `CursorTest.AJoinLeavesASubscriptionsCursorOnTheLastRowAlone` and the three after it.
