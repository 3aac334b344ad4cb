# ROLLBACK succeeded over saved records

- **Found by** a model tester of SQL.
- **How it showed.** An INSERT ... SELECT failed at its 30,000th row, and ROLLBACK said nothing of 24,576 saved ones.
- **Cause.** A write was noted only once it was answered.
- **Fix.** A write or CALL that is given up, or ends in doubt, counts as made.
- **Cost.** ROLLBACK can fail with 0A000 though nothing was saved.
- **Test.** CommitTest.ARollbackOwnsUpToWritesThatWereCutShort.
