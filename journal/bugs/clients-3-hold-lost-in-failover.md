# A running upload's rows turned late when the clock failed over

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Half of an upload was late after another node was killed.
- **Cause.** Holds were not replicated, and a renewed one began at the feeds' present progress.
- **Fix.** The clock's record names the senders that have writes under way, and a new leader waits for each. A sender whose write has run for 2 s may be
  unheard for 30 s.
- **Cost.** A log entry when that set changes. A node that dies in a long unnamed write delays finals by 30 s.
- **Test.** FeedTest.ARunningWriteHoldsTheWatermarkWhileTheClockFailsOver.
