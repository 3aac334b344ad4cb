# Cached panes filled every disk, and no node started again

- **Found by** a model tester of the operator's tools, on small real file systems.
- **How it showed.** With 300 MiB free, six new views took all of it on all three nodes. A `DROP` then stopped them, and each start failed to write the log.
- **Cause.** The cache never looked at the free space, and the log writes as it opens, before anything was cleaned up.
- **Fix.** A save must leave 1 GiB, and the cache is deleted under 512 MiB, also at a start. The other large writers had the same fault in a smaller form: merges and copies each checked alone before
  they began, and flushes not at all. All now ask before each piece.
- **Cost.** A call to `statvfs` for each MiB written. If all of a shard's replicas restart with under 1 GiB free, long windows are read again.
- **Test.** FullDisks.CachedPanesGiveWayBeforeWritesDo, FullDisks.ANodeStartsOnADiskThatScrapsHaveFilled and TreeTest.AFlushLeavesTheLastOfTheDiskToTheLog.
