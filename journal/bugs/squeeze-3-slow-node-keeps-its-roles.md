# squeeze-3: a node that runs in short turns keeps its roles

**Open.** A model tester found it on commit 6ac57f47. With a leader stopped for 0.45 s of each 0.49, finals were 49 s late after 90 s. It has not been run on later code.

**Cause.** The balancer goes by processor time over wall time, so the slower a node is, the idler it looks.

**The fix to try.** Move roles off a node whose slices and seals are last again and again.
