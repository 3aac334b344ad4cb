# A statement that said "canceled" had committed

- **Found by** a model tester of SQL.
- **How it showed.** Of 200 UPDATEs under a short statement_timeout, 97 succeeded and 158 were made.
- **Cause.** A timeout or cancel destroyed the coroutine that waited for the proposal. A late cancel also failed the empty commit that follows a statement, and
  announcing new views could throw after the commit.
- **Fix.** A session counts the commits that it has begun. A timeout and a cancel wait while the count is higher than when the call began. A flag that ended
  with the commit would not do, since the outcome takes another turn of the loop to arrive. The commit runs in a task of the node, so a closed connection or
  pg_terminate_backend stops neither it nor its fences.
- **Cost.** A statement can outlast its timeout by its commit and fences, which each give up after 8 s.
- **Test.** CommitTest.ATimeoutWaitsForACommitThatHasBegun, and test_a_cancel_request_never_disowns_a_commit.
