# A removed node that is recovered in isolation takes its cluster back

- **Found by** a model developer, as a cost of the fix of [tools-36](tools-36-two-clusters-after-recover.md), and reproduced by another.
- **How it showed.** A keeper was removed while it was down, and more records were saved. It was then started alone and recovered. Once it reached the others, every node
  answered with its records alone. The others' replicas kept theirs and stopped, and `status` and `recover` named them.
- **Cause.** When two sides meet, the one that was recovered goes on. The node was down when it was removed, so `recover` cannot know of that.
- **Fix.** An attempt failed. A catalog was made to refuse a loss that one of its removed nodes had accepted. On real processes, the removed node then still answered with its own records
  alone, and the other three no longer answered the query: their replicas stop as diverged whatever the catalog does. The case "survivor removed" of
  test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back failed too. Keeping those replicas going would change the replica rule, and both sides would answer, which is tools-36.

  No rule that picks a side can be right in both of these histories:

  | step | a lost site | a mistake |
  |---|---|---|
  | Node S is down and is removed. The others save records X | The same | The same |
  | The others stop | They are thought destroyed | They are switched off for a while |
  | S is recovered, and saves records Y | Y is the real traffic | Y is a trial |
  | The others start, and meet S | By accident: Y must go on | As planned: X must go on |

  Every disk and message is the same in both, and each side has acknowledged records that the other lacks. Only the operator knows which counts. Two more rules were weighed and not built:
  - Both sides stop. Nothing would be answered without X, but old disks that are switched on would stop a rightful survivor, against the manual and the case above. It would also need a command that picks the side.
  - The recovered side yields if Y is empty, as it is in this bug's test. The histories do not rule that out. It needs all its groups to agree on that, and to undo a loss that each has committed.
- **Cost.** None. Since [tools-37](tools-37-replicas-discarded-without-a-report.md), the others delete nothing before the next `recover --accept-loss`.
- **Test.** test_recovering_a_removed_node_leaves_its_cluster_alone is expected to fail.

This is the state of 0.4.0. [Incarnations](../incarnations.md) have since ended it.
