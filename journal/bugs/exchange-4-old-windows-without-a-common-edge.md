# A second replacement miscounts records near retention's cutoff

- **Found by** a model, testing [the bridge](../what-receivers-hold.md#the-bridge) with random replacements. The build before the bridge does it too.
- **How it shows.** A published view went from weeks with an offset of 2 days to weeks without one. Retention cut it, and it then got windows of 5 days. Three days' records were in two windows, at the webhook and in the topic.
  Another sequence lost two days' rows at both. Without retention, the first sequence counts each record once.
- **Cause,** from the code. A bridge starts at an edge that all the old windows share, since the cursor does not say which of them a destination has. If there is none, `FormerEdges::cut_by` takes the later end of the last old and new windows that are cut. A window of the other kind can span that time.
- **Fix.** A publication's cursor lists which query's edges it has in which period, and the catalog says which windows each query had. The bridge starts where the window that is really cut ends.
  If a period from the cutoff on has sliding windows, or ones that 0.5.0 replaced, the common edge is still used.
- **What else was weighed.** Refusing the third kind would have lasted for the view's life, since the catalog cannot tell when a destination has lost the first. One more time in the cursor would not cover a publication that was down for two replacements.
- **Cost.** About 20 bytes in the cursor for each period after the cutoff. Both formats are of layout 7, before which no view gets other windows.
- **Tests.** `test_each_record_counts_once_after_two_replacements` and `test_a_change_reaches_old_windows_before_the_first_edge_that_all_old_ones_share`.
