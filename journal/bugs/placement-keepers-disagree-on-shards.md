# Keepers of two releases placed a table's shards differently

- **Found by** a second reading of the change that has zones take turns in a placement. No release had it.
- **How it would have shown.** During an upgrade from 0.5.1, keepers would have differed on which nodes hold a shard, and so would the nodes that follow them. An upgraded keeper that replayed its log would have changed its mind too.
  That took a table with more shards than leaders, and nodes that are not listed one zone after the other in turn.
- **Cause.** A table's partitions are placed by the catalog's leader, and logged. But its shards are placed by each keeper as it applies the change, and those without a home partition by the same function, `place_groups`. Its result had changed.
- **Fix.** Until the upgrade is finalized, shards are placed in the old order of nodes. The function's comment now states the rule.
- **Test.** `Layout7PlacesShardsAsItsReleaseDoes`, which was seen to fail. Its expected places come from the code of 0.5.1's order, and not from a run of that program.
