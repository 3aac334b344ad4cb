# An accepted loss wiped a roll-up's history

- **Found by** a model tester of the operator's tools.
- **How it showed.** With the table's clock and half its partitions gone, 16 old windows on untouched nodes became empty.
- **Cause.** The new clock's cutoff began at the beginning of time, so windows whose records had expired were taken for windows whose records were lost,
  and voided.
- **Fix.** Nodes report their partitions' cutoffs, and the clock takes the latest. If none is left, windows that are older than both the retention and the
  first record left stay. Going by the retention alone was wrong: shortened just after a recovery, it kept windows of lost records, in a third of the runs of
  an existing test.
- **Cost.** None.
- **Test.** FeedTest.AClockThatGoesBackAfterALossKeepsThePartitionsCutoff, and test_saved_windows_follow_an_accepted_loss.
