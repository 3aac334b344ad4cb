# suspects-14: a slow merger makes subscribers recompute finished finals

**Found by** a model tester, on commit 6ac57f47. The nodes scanned 24 to 46 records for each one sent, and finals stayed late for 20 to 28 s after the fault.

**Cause.** The fast shards' finals were dropped by age before the slow one's came.

**Fix.** [Late finals stay on the mergers](../late-finals-stay-on-the-mergers.md) until they are used. That had mended the tester's case by 872ca93f, with one scan of each record. Finals were on time 10 s after the node was, and at once with [named cuts](../named-cuts.md), in one run each.
One way was left. A combiner still dropped waiting finals whenever other work overfilled the views' memory, and the mergers had to assemble them again. It now does so only if they take half of it.

**Test.** `LaggingShard.CostsNoScan` fails without either.

## Open again

On commit 80fdd8c7 the tester's case failed two runs of four, with 53 and 78 scans of each record. It passed both runs on 872ca93f. Finals were on time within 2 s of the fault's end, against 10 s there.
The first failed run had a new merger and 265 recomputations; the second's log was not read. So the likely cause is that [a node that lags now loses its merger](../lag-decides.md), and the successor lacks the panes of the finals that still wait. That is not confirmed.

This was found after the last whole run of the checks, so the known issues do not list it yet. [A patch](../patches/suspects-14-known-issue.patch) has the row.
