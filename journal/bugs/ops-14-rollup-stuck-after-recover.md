# A roll-up could not be read after a recovery

- **Found by** a model tester of the operator's tools.
- **How it showed.** With a lagging survivor of the clock, reads gave 57P03, nothing more was saved, and retention stopped.
- **Cause.** The clock's cutoff was behind the partitions', and the failing saver held the retention that alone could raise it.
- **Fix.** The clock takes the partitions' cutoff from their reports.
- **Cost.** None.
- **Test.** TimekeeperTest.AClockThatHasLostItsCutoffTakesThePartitions.
