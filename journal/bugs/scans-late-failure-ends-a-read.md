# One node's pause ended a read that had been scanning for long

- **Found by** a model that ran the tests of memory with stalls.
- **How it showed.** `test_a_view_with_long_computed_keys` got `57P03`, "no majority", from a stall of 1.5 s in two of four runs.
- **Cause.** A pull looks for leaders for 4 s, counted from its start. A leader that failed later than that in its scan was never replaced. Nor was one that said only after scanning its other partitions that it had lost one.
- **Fix.** If a call ends after 2 s or more, the node had been at work, and the 4 s count from then. That happens at most four times in a pull. Mergers' own rounds are repeated anyway, and are unchanged.
  The first try did so only for calls that failed, and four of eight runs still ended in `57P03`. A trace of the calls showed the second way.
- **Cost.** A read that does without a partition can take 4 s longer if its scans are long.
- **Test.** `Faults.AReadOutlastsALeaderThatFailsLateInALongScan`, seen to fail. The second way has only the runs with stalls.
