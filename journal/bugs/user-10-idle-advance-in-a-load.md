# idle_advance closed the windows of a running load

- **Found by** a model tester acting as a user.
- **How it showed.** A load that stalled for 8 s had half its rows late.
- **Cause.** Only unnamed requests had holds.
- **Fix.** idle_advance waits for a named feed's running request too, until it has been silent for feed_timeout.
- **Cost.** A stalled load delays finals.
- **Test.** TimekeeperTest.IdleAdvanceWaitsForANamedFeedsRunningRequest.
