# After a recovery that missed a move, some replicas are given up without a report (open)

- **Found by** a model developer who tried the fix of [tools-36](bug-tools-36-two-clusters-after-recover.md) in other forms
- **How it showed.** The nodes that had got the replicas ran apart from the survivor and acknowledged writes. When the sides met, `recover` named only four
  or five of the six partitions as having lost them.
- **Cause.** A replica stops and is reported only when it meets the recovered leader. By the code, one that the recovered catalog does not place on its node
  never does, and a later floor deletes it.
- **Fix.** Not tried. The node could record such placements among its leftovers, and keep them until `recover --accept-loss`. Two more gaps: both sides
  answer for a second or two after they meet, and by the code they never meet if the survivor is in neither the others' catalog nor their `--join`.
- **Cost.** None.
- **Test.** The case "others write meanwhile" of test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back is expected to fail. It is
  a race, so the mark is not strict.
