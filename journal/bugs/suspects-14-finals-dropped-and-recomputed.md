# suspects-14: a slow merger makes subscribers recompute finished finals

**Open.** A model tester found it on commit 6ac57f47. The nodes scanned 24 to 46 records for each one sent, and finals stayed late for 20 to 28 s after the fault. It has not been run on later code, where [late finals stay on the mergers](../late-finals-stay-on-the-mergers.md).

**Cause.** The fast shards' finals were dropped by age before the slow one's came.

**The fix to try.** Keep finals until they are used, within a number of bytes.
