# A removed node that is recovered in isolation takes its cluster back (open)

- **Found by** a model developer, as a cost of the fix of [tools-36](bug-tools-36-two-clusters-after-recover.md), and reproduced by another.
- **How it showed.** A keeper was removed while it was down, and more records were saved. It was then started alone and recovered. Once it reached the others, every node
  answered with its records alone. The others' replicas kept theirs and stopped, and `status` and `recover` named them.
- **Cause.** When two sides meet, the one that was recovered goes on. The node was down when it was removed, so `recover` cannot know of that.
- **Fix.** None was found. Two rules were weighed against the code, and neither was built:
  - A cluster ignores a loss from a node that it has removed. Then both sides go on answering, which is tools-36.
  - A recovered node stops when it meets a later catalog that has removed it. But it may be the rightful survivor of a site that was lost, with months of records since, and
    one old disk that is switched on would stop it. The case "survivor removed" of test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back is that history,
    and the nodes see the same in both.

  The recovered side could yield if nothing has been written to it since. That needs all its groups to agree on that, and to undo a loss that each has committed.
- **Cost.** None. Since [tools-37](bug-tools-37-replicas-discarded-without-a-report.md), the others delete nothing before the next `recover --accept-loss`.
- **Test.** test_recovering_a_removed_node_leaves_its_cluster_alone is expected to fail.
