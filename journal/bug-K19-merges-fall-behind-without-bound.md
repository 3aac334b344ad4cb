# Near the peak rate, merges fell behind without bound

- **Found by** a long benchmark run, once. It did not repeat on real processes at a small size.
- **How it showed.** 3,400 components and 29 GB after nine minutes at 1.0M records a second on one core. In a simulated tree whose merges are slower than its flushes, the backlog grew for as long as writes came.
- **Cause.** Nothing slowed writes for merges.
- **Fix.** While a tree has over four merges due and its node over 1 GiB, the node takes one new record for every four that it merges, since a record may be merged three times. It always takes
  50,000 a second more, so a merge that hangs stops no writes. Merges that are paused or cannot start slow nothing. A plain stop at some size was rejected, as it would hold writes for a whole merge.
- **Cost.** Feeds past the steady peak are slowed, and show `merges` as the cause. The manual used to say that writes never wait for merges. The long run was not made again.
- **Test.** Backlog.WritesAreSlowedOnceMergesAreFarBehind. With the slowing ignored its backlog reached 8 MB, against a limit of 1 MiB.
