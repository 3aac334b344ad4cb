# After a later table was dropped, a table's new shards needed all three replicas

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** With one node down, a table's first view never ran. When nodes joined meanwhile, the finals of running views could stop too, until that node was back.
- **Cause.** A node distrusts each group that it opens anew for a table older than one that it has dropped, since it may have had it and forgotten. That took a table's groups all to be
  as old as its id. Shards are founded with the first view, and as the cluster grows.
- **Fix.** A shard that appears in a table which the process already knew cannot have been dropped there, and is not distrusted. Exempting all shards was weighed: after a loss of the catalog,
  a dropped table can come back, and its shards with it.
- **The rest.** A node that restarted after saving the catalog, and before logging anything for the shard, still distrusted it. It now logs the empty group first.
  An age for each shard was weighed, but would have changed the formats of the catalog and the log.
- **Cost.** One sync of the log when a node gains a new shard. It waits a second at most, so a crash while its log hangs can still leave the shard distrusted until it has met the other two.
- **Test.** `test_a_first_view_runs_on_two_nodes_though_a_later_table_was_dropped`, seen to fail. The tester's script for a growing cluster passes too; that case has no test of its own.
  `NewShardsTest` has the restart.
