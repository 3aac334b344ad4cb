# A follower's panes kept whole messages in memory

- **Found by** reading the code, while working out what a follower holds. It was not seen in a run.
- **Cause.** A decoded `Bytes` is a slice of its message. One answer to `CopyPanes` has the panes of many sets, so a pane of an hour's window kept the short sets' panes of that answer for an hour. Only the slices were charged.
- **Size.** By `merger_bench`, a follower of an eighth of 1,200 views at 10M records a second copies 3 MB a second. That would be 11 GB after an hour, against the 1.3 GB that it needs.
- **Fix.** The follower copies each pane's cells out of the answer, as it already did for the cache on disk.
- **Test.** None. The simulation does not measure the memory that buffers hold.
