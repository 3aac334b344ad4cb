# skew-1, skew-2 and machines-1: shards that disagree make finals late

**Found by** a model tester, on commit 6ac57f47. With one node 150 ms further away, corrections and 600 followed views, finals were 38 to 43 s late. Twenty busy seconds began a storm of recomputations that did not end. On 80 machines and with no fault, `bench hub` had its finals typically 72 s late, and scanned each record 589 times, though all 471 checked windows were right. `bench grid` held there through five faults, at 2.8 s. Both cases on one host still failed on 872ca93f.

**Cause.** A read of a restated window named no cut, so each shard answered from what its panes had then. Their retry was a race of 100 ms, which also moved the panes of finals. When it failed, the subscribers' nodes computed the window from the table. See also [shards-1](shards-1-disagreement-feeds-itself.md).

**Fix.** Leaders pin a snapshot for each seal and restatement, all shards pass through those, and readers name one. [That entry](../named-cuts.md) has the figures, and what is left.

**Tests.** `Moves.ReadersDoNotTakeAFarShardsFinalsApart`, `Moves.AShardThatIsSeveralSealsBehindMakesEachFinalAtItsCut` and `LaggingShardAmidMoves.TakesTheSlicesAndCutsOfTheOthers` fail without it.
