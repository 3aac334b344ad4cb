# A large window's lost pages failed a read in a sound cluster

- **Found by** a [second reading](../checks-changed-with-pages-and-widths.md) of the simulation's checks, which excused it.
- **How it showed.** A read or a subscription ended with `57P03` and "a large window changed while it was being read", or "the table has gained shards". No answer was wrong.
- **Cause.** Pages belong to one version of a window. A merger that has taken over, or has let the pages go after 30 s, can make them again only if no record of the window has changed. Rows that have been given cannot be taken back.
- **Fix.** The node reads the window again, and goes on behind the last key that it gave (`window/read/lasting_pages`).
  That mixes two versions, which is right only if no record can move between groups and none is joined. Any other window is copied to the node's disk before its first row is given, as open windows were already.
  A subscriber's mixed window counts as unknown to the mergers, so its next change comes whole.
- **Rejected.**
  - Copying every paged window to disk. The largest finals are by meter, need no copy, and would lose their overlap of fetching and sending.
  - Going on only if the rows given so far are unchanged. Late records would still fail the read.
  - Having a former merger keep its pages. A slow reader would still outlast them.
- **Cost of the copy.** A joined view had a million rows in a window, which took 3.9 MB on disk, on three nodes of a busy host. The figures are medians of eight windows, from two alternating runs of each build.
  The final's last row came after 0.41 s against 0.37 s, for 0.27 s of processor time against 0.25 s. A `count(*)` of the window took 0.07 s against 0.05 s, and `LIMIT 1` 0.05 s against 0.03 s.
  With the spill space refusing at once, or partway through the copy, the final and the reads came whole from the mergers.
- **Also found.** A filter's error in the middle of a paged window ended it with a blank cursor, from which nobody could resume. `APagedWindowEndsAsFailedWhereTheFilterFails` now checks the cursor.
- **Tests.** `LostPages` in `window/tests`. The simulation no longer excuses the error, and a subscription may end between pages only after a fault.
