# After a recovery, replicas that the catalog no longer placed were deleted without a report

- **Found by** a model developer who tried the fix of [tools-36](tools-36-two-clusters-after-recover.md) in other forms.
- **How it showed.** The nodes that had got the replicas by a lost move ran apart from the survivor and acknowledged writes. When the sides met, `recover` named only four
  or five of the six partitions as having lost them. Likewise a node that had been given up and replaced deleted its records as soon as it returned.
- **Cause.** A replica stopped only when it met the recovered leader, and one that is not placed is never called. Its fate hung on comparing its last entry with a floor, which
  means nothing across a loss:
  - It went by the floor in its own ballot, which had come from the lost catalog. An idle group lies wholly under that.
  - The recovered side's floors have a term that has leapt, so they lie past everything on the other side.
  - By the code, a replica that was sent a snapshot also compared terms, and missed the loss if its own side had leapt after a reboot.
- **Fix.** The catalog records the group's last loss with each floor. A replica is deleted only under the present catalog's floor, and only if both know the same losses. One
  that is not wanted, and has commands from before a loss that it lacks, stops as diverged. That follows from its log and the catalog, so it outlasts a restart. Once discarded it asks for a
  floor, which has its files deleted. The first idea, leftovers in the node's copy of the catalog, would have missed the node that was given up, whose catalog may be merely old.
- **Cost.** Layout 5 and protocol 5, and eight bytes for each group that has moved. A replica may stop though it holds nothing that is lost, and then needs `recover --accept-loss`: if it
  was down from before its removal until after a loss, or restarted while it was fetching entries from before one and was then moved away. Its group is not held up.
- **What is left.** Both sides answer for a second or two after they meet, and by the code they never meet if the survivor is in neither the others' catalog nor their `--join`.
  A floor from 0.3.0 names no loss.
  `recover` could also name only two of three copies, if the recovered leader called only followers. That had lost records behind it, and is mended with [core-67](core-67-other-side-takes-a-partition-back.md).
- **Test.** test_a_node_that_was_given_up_and_replaced_keeps_its_records and the case "others write meanwhile" of
  test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back, which now wants all three copies of each partition named. Both failed before. Clauses has three more.
  In the case "others write and still move meanwhile" the survivor returns before the moves have ended, and has no floor. It allows a fourth copy, which a partition has while it moves.
  In "others write meanwhile" the survivor first moves its groups to two new nodes, so that its catalog has floors. All "meanwhile" cases let the moves away from the dead survivor
  end before the reboot, or a partition would rightly wait for it.
