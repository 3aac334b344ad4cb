# skew-1, skew-2 and machines-1: shards that disagree make finals late

**Open.** A model tester found it on commit 6ac57f47. With one node 150 ms further away, corrections and 600 followed views, finals were 38 to 43 s late. Twenty busy seconds began a storm of recomputations that did not end. On 80 machines and with no fault, `bench hub` had its finals typically 72 s late, and scanned each record 589 times, though all 471 checked windows were right. `bench grid` held there through five faults, at 2.8 s. None of these has been run on later code.

**Cause.** A read of a restated window names no cut, so each shard answers from what its panes have then. Their retry is a race of 100 ms, which also moves the panes of finals. When it fails, the subscribers' nodes compute the window from the table. See also [shards-1](shards-1-disagreement-feeds-itself.md).

**The fix to try.** The log names the cut of each final and restatement, so that shards agree whenever they ask.
