# A leap of the clocks and a restart deleted every record

- **Found by** a model tester of the operator's tools.
- **How it showed.** All clocks leapt two days, the nodes were restarted in turn, and records a minute old were deleted.
- **Cause.** The last time that was believed lived only in the memory of the clock's leader.
- **Fix.** It is in the clock's record, to the minute, with how long the leap has been doubted.
- **Cost.** A log entry a minute for a table with a retention. An outage of over ten minutes cannot be told from a leap, so retention then waits an hour.
- **Test.** test_the_wait_after_a_leap_outlasts_restarts, and TimekeeperTest.FailoversNeitherShortenNorRestartTheWaitAfterALeap.
