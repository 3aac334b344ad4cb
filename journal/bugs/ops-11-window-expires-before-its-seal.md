# A window expired before its full partitions had sealed it

- **Found by** the model that mended retention on full disks.
- **How it showed.** Of six nodes, the clock's three had room and the others 1 MiB. After a minute they got room, and the subscriber got `72000` in place of a final.
- **Cause.** Retention follows the watermark by 20 s if every partition has a leader. A full partition has one, and still logs no seal.
- **Fix.** Leaders report the seal that they have logged, and retention follows the earliest.
- **Cost.** A time in each node's report to the clock. A table with views keeps its records while one of its partitions has no majority with 2 MiB free.
- **Test.** FullDisks.NoWindowExpiresBeforeTheFullPartitionsHaveSealedIt, which failed without the fix, and TimekeeperTest.RetentionWaitsForAPartitionThatLogsNoSeal.
