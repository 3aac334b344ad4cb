# After `recover` on a keeper that had missed a whole move, two clusters ran side by side

- **Found by** a model tester of the operator's tools.
- **How it showed.** The recovered node and the three new ones each acknowledged writes and answered with their own records, and nothing said so.
- **Cause.** The new nodes had a catalog leader and so asked nobody, and the recovered one knew no node that still ran.
- **Fix.** The catalog's leader compares copies with each node that is silent. One that is merely behind is brought up to date, so it needs no `recover`. If it has been recovered, its
  catalog counts, as the manual says: the other keepers make no more changes, and all their replicas stop as in [tools-33](bug-tools-33-lost-move-undoes-recover.md).
- **Cost.** A call to each silent node for each heartbeat. The two sides both answer for about four heartbeats. Recovering a stale node in isolation and then connecting it stops the
  rest of its cluster, though they delete nothing until the next `recover --accept-loss`.
- **Test.** test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back with the founders gone, which failed before.
