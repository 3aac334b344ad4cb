# The journal said that two bounds on the work of a fault were missed

- **Found by** a model's review of the tests.
- **How it showed.** `WorkOfAFault` had been taken out and put back, and passed, though [its entry](../simulated-costs.md) said otherwise.
- **Cause.** The entry was stale. The test came back with the same bounds and workload, and has lost no line since.
- **Fix.** The entry has the figures of a new run.
- **Cost.** None.
- **Test.** `WorkOfAFault.AtTheBusiestMergerIsBounded`.
