# `ROLLBACK TO` over a write of nothing new drops the progress from before the savepoint (open)

- **Found by** a model tester of the fix of [last-1](last-1-half-done-load-after-rollback-to.md), which brought it.
- **How it showed.** A finished load got no finals until the next write.
- **Cause.** A transaction has one sample of times for each feed, so what came since the savepoint cannot be taken out.
- **Fix.** None was built. A copy in each savepoint would cost a client that sets one for every row a copy of a second's samples each time. The fix of last-1 stays, since it keeps rows from turning `late`.
- **Cost.** None.
- **Test.** `test_undoing_a_duplicate_costs_no_earlier_progress` is expected to fail.
