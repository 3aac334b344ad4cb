# One final was joined with two versions of a reference table

- **Found by** a model tester of the clients.
- **How it showed.** 8,192 rows of a final had the old price, and 21,808 the new.
- **Cause.** The join took the newest tables for each batch, and a large window is several.
- **Fix.** The catalog is taken once, as a window's first batch arrives, and all steps of the query go by that copy.
- **Cost.** None.
- **Test.** `FollowingTest.AllOfALargeWindowIsJoinedWithTheSameRows`, written with the fix. The failure was seen on real processes.
