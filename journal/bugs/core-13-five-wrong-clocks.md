# Five wrong clocks were the clock of any cluster

- **Found by** a model tester of the core.
- **How it showed.** With five of eleven clocks fast, saved records were deleted early.
- **Cause.** The clock listened to the first nine nodes.
- **Fix.** It counts all. A branch's head adds the time that it held a report, so those that are passed on tell the time too.
- **Cost.** Above 32 nodes the clocks are sorted ten times a second.
- **Test.** CensusTest.EveryClockOfALargeClusterCounts.
