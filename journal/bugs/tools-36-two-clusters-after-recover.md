# After `recover` on a keeper that had missed a whole move, two clusters ran side by side

- **Found by** a model tester of the operator's tools.
- **How it showed.** The recovered node and the three new ones each acknowledged writes and answered with their own records, and nothing said so.
- **Cause.** The new nodes had a catalog leader and so asked nobody, and the recovered one knew no node that still ran.
- **Fix.** The catalog's leader compares copies with each node that is silent. One that is merely behind is brought up to date, so it needs no `recover`. If it has been recovered, its
  catalog counts, as the manual says: the other keepers make no more changes, and all their replicas stop as in [tools-33](tools-33-lost-move-undoes-recover.md).
  A second model developer tried that fix in other forms, and found four faults:
  - The survivor could turn to the others' leader, and then was not silent. A leader now also compares copies with a node that asks with a later version.
  - A survivor that the others had removed was never asked. The leader now also asks its `--join` addresses that the catalog lacks.
  - Each side counts its own terms, so one term had two leaders, and a node aborted. The leader that lacks the loss now yields, and its followers leave the term.
  - If the others had rebooted while the survivor was away, their catalog had the later version. The survivor took it, and no keeper led. If they had also moved replicas,
    their floors had it delete half of the records acknowledged since `recover`. Letting it lead on from their catalog mended only the first. Now a copy refuses a catalog that lacks
    its last loss, and its leader skips past that one's version.
- **Cost.** A call to each silent node for each heartbeat, and to every node once for each new leader. The two sides both answer for a heartbeat or two. If the keepers' disks go back to before a loss,
  a node that knows of it and returns late refuses their catalog, logs an error, and must be emptied. Recovering a stale node in isolation and then connecting it stops the
  rest of its cluster, though they delete nothing until the next `recover --accept-loss`.
- **Test.** test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back with the founders gone, which failed before, as did its two twists before the second fix. Clauses has two tests of a term with two leaders.
