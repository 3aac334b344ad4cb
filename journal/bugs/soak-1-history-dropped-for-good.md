# Late records tripled the cost for good after ten minutes

- **Found by** a soak: `bench mixed` with 1.5M meters, 200 views and 1% of the records up to two minutes late, on three nodes of 2 GiB.
- **How it showed.** At 630 s, when the first windows of ten minutes closed, the nodes went from 0.8 cores to 3, and later to 5. Memory went from 2.7 to 4.2 GB. Leaders scanned 430 records for each one saved. No final was late.
- **Cause.** A merger kept no history at all while half of the views' memory was in use, by anything. One busy moment dropped every set's history. The next late records had their windows recomputed from the table, and that work took half of the memory again. The panes themselves had 58 MB of 512.
- **Fix.** Only panes count against history, unless the memory is really full. Each set's allowance also shrinks gradually, so the largest history goes first.
- **Result.** The same seed took 1.0 cores and 2.7 GB at 720 s, and recomputed nothing.
- **Test.** `MergerBounds.HistoryOutlastsWorkThatTakesHalfOfTheMemory`, which fails with the old rule.
