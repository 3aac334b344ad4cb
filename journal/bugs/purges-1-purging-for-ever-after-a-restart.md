# After a node's restart, purged erasures said `purging` for ever

- **Found by** a model, testing the fixes.
- **How it showed.** A late record followed a `VACUUM`, and a node restarted. All the table's erasures then waited for that node, even after another `VACUUM`.
- **Cause.** The node repeats its purge through the latest restatement. A follower only copies its panes, and nobody asked the shard's leader to purge that far.
- **Fix.** The follower asks it. Purging only through the last erasure would cost less, but the clock does not know that of 0.5.0's erasures, nor of an interrupted call.
- **Cost.** After such a restart, those leaders compact the table's sealed panes once, and cache them anew.
- **Test.** `tests/erasure/test_purged_after_restarts.py`.
