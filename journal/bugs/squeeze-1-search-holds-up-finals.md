# squeeze-1: deleting a faulty meter's readings stopped a table's first finals

A model tester found it on commit 6ac57f47. Under 300 views, a `DELETE` of 885 rows stopped all finals for 13 to 18 s. On 872ca93f, a plain count was 9.8 s late.

**Cause.** The search for lost extremes ran inside the round that also seals, and all sets of the lane waited for it. On the leaders it ran as a final, and so put the slices behind it too.

**Fix.** The sets that have lost cells leave their round. Their search gives way to other sets' finals and slices, and a long one waits a moment for the other shards. [Paying for changes](../paying-for-changes.md) has the design and the figures.

**What is left.** A set whose open windows have lost an extreme in every pane still waits for one scan of that time. That took 6.0 s for 15 minutes of 40,000 readings a second on three cores.

**Tests.** `FirstFinals.OfASetThatHasLostNoExtremeWaitForNoSearch`, and `FaultyMeter.*` in `src/window/tests/change_costs_test.cpp`.
