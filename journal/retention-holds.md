# Retention waits for reports

**Problem.** Retention assumed that a window's final had been computed 20 s after the watermark passed it, or 90 s under faults. A merger that was further behind could lose its records.
The clock also knew only its longest view, and by name. So it held too little when a view was shortened beside a longer one or renamed, and too much after a drop.

**Mergers report how far they are.** Each shard's leader tells its node, and the node tells the clock with its other news. The two timers became one list of recent reports in the clock's record, so a failover neither shortens nor restarts the wait.
A suspended view holds nothing, since it may never get further.

**One wait remains.** Subscribers leave no trace in the cluster, so nothing can say that all have had a final. They get 20 s after the mergers. For the same reason a shortened view's hold ends after one former window, and at most an hour.

| where a shortened view's former size is kept | verdict |
|---|---|
| Every view's size, in the clock's record | Each log entry and each node's report would carry all views |
| Nowhere: any replaced view holds by the longest size | Dropping the longest view would not free its records |
| In the view's definition, with a hold by its id in the clock | Chosen. Only shortened views are sent |

**Views that 0.2.0 dropped.** The plan was to turn their size into a longer retention at the upgrade. But the size is in the clock's record, which the catalog's conversion cannot read, and the clock would have to hold the records until the catalog had changed.
So the decoder moves the size to a field of its own, which lasts until the retention changes. Both commands that served it are gone, and a restore does lengthen the retention.

These rules are now rows of [one table of holds](table-of-holds.md).
