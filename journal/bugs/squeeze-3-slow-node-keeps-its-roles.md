# squeeze-3: a node that runs in short turns keeps its roles

A model tester found it on commit 6ac57f47. With a leader stopped for 0.45 s of each 0.49, finals were 49 s late after 90 s, while that node called itself 6% busy and its peers idled. A leader behind a line of 1 MB/s was 2% busy too, and its table took a sixth of its load.

**Cause.** The balancer went by processor time over wall time. Time in which a node does not run, or waits for its link or disk, is neither, so the slower a node was, the idler it looked.

**Fix.** A node also reports whether it lags, which is judged by the clock alone. [The decision](../lag-decides.md) has the rule and the options.

**Tests.** `LoadMeterTest.ANodeThatSeldomRunsLagsThoughItLooksIdle`, `LoadMeterTest.ANodeWhoseEntriesTakeLongLags` and `LoadsTest.AnIdleNodeThatLagsLosesItsPartitionsAndItsMergerOnlyIfFinalsAreLate`.
