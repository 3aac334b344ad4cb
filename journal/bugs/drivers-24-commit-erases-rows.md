# A `COMMIT` erased another session's row

- **Found by** a model tester of the clients.
- **How it showed.** A transaction inserted into a reference table twice, the second time from `subscribe()` joined with a reference table. A row that another
  session committed during that wait was gone.
- **Cause.** The join asked the draft for the newest catalog, which moved the first insert onto the newer table. The second was built on the old rows, and took
  the moved one's version.
- **Fix.** A running query asks a copy of the draft, so the draft changes only between statements.
- **Cost.** In a transaction with changes, such a join applies them anew for each window.
- **Test.** `FollowingTest.AnInsertThatWaitsForAWindowKeepsWhatOthersCommitMeanwhile`, written with the fix. The failure was seen on real processes.
