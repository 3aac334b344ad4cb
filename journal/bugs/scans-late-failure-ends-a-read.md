# One node's pause ended a read that had been scanning for long

- **Found by** a model that ran the tests of memory with stalls.
- **How it showed.** `test_a_view_with_long_computed_keys` got `57P03`, "no majority", from a stall of 1.5 s in two of four runs.
- **Cause.** A pull looks for leaders for 4 s, counted from its start. A leader that failed later than that in its scan was never replaced.
- **Fix.** If a call fails after 2 s or more, the node had been answering, and the 4 s count from the failure. That happens at most four times in a pull. Mergers' own rounds are repeated anyway, and are unchanged.
- **Cost.** A read that loses its majority during a long scan fails 4 s later than it did.
- **Test.** `Faults.AReadOutlastsALeaderThatFailsLateInALongScan`, seen to fail.
