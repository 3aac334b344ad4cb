# The first final of a new view can be late (open, as is K36)

- **Found by** a model that read the code and the manual. K36 is the same, seen once in a benchmark: 39 s for a view of 30M meters.
- **How it showed.** A view that is new, replaced or upgraded reads its window's stored records before its first final, however long that takes.
- **Cause.** A final is a function of all its window's records, and no pane of that view exists yet.
- **No fix exists.** Take a view that counts the records which match a pattern, created just before the watermark passes its window's end. Two tables that differ in one record
  need different finals, and nothing that was computed before the pattern was known tells them apart for every pattern. So each record must be read. A day's window of the
  brief's load has 130 billion, which no cluster of that size reads in 5 s. The promise could be kept only by not starting its clock: by holding the watermark, which makes all other views late,
  or by having `CREATE` wait, which gives no final any sooner and takes minutes for a script of 600 views.
- **After an upgrade** the old panes would do, if they were right. Those of 0.3.0 can split equal keys and go by the machine's zone files, so they are dropped.
- **What is done.** The scan is divided among a leader's workers, and it holds up no view that has caught up. A new view that is [dear](parts-1-fairly-slow-views-add-up.md) no longer holds up other new ones.
- **Cost.** None.
- **Test.** None. It is a [stated limit](../too-many-views.md#what-cannot-be-on-time).
