# A cursor over 32 restatements old failed with 72000

- **Found by** a model tester of the core.
- **How it showed.** A subscriber that had missed nothing could not resume after 33 calls of restate, since a window that was restated long before had
  expired.
- **Cause.** The clock keeps 32 restatements, and folded each older one into the oldest. That entry had every range there ever was, under a recent number.
- **Fix.** Restatements that changed nothing are folded first. Then it is the pair that spans the fewest for its age, so a cursor is charged only with
  restatements of about its own age. Folding only the empty ones would have passed the script, but not a job that always finds something. The stored form is
  the same.
- **Cost.** None. A cursor can still be refused for a restatement up to about a third older than itself, if that one's windows have expired.
- **Test.** TimekeeperTest.AnOldCursorIsNotTakenToHaveMissedMuchOlderRestatements, which was seen to fail first.
