# `recover --accept-loss` discarded every copy of a partition

- **Found by** a model tester of the fix of [core-67](core-67-other-side-takes-a-partition-back.md), which made it easier to reach.
- **How it showed.** A survivor met one replica of the other side, and was then emptied. That replica stopped the other two. `recover` said that the partition had gone on without them, and discarded all three.
- **Cause.** `recover` discarded a stopped replica without looking for the copy that it would be rebuilt from. And the stopped one passed on word of a survivor for as long as it ran.
- **Fix.** `recover` discards none unless another replica that has entries answers, and otherwise says how to go on. The word is passed on only while the survivor calls.
- **Cost.** If the survivor is gone for good, the stopped nodes must be restarted.
- **Test.** `test_a_stopped_replica_is_not_discarded_if_it_is_the_last` and `Clauses.ButNotOnceThatSurvivorHasFallenSilentOrEnded`, both seen to fail.
