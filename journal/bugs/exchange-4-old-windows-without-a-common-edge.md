# A second replacement miscounts records near retention's cutoff (open)

- **Found by** a model, testing [the bridge](../what-receivers-hold.md#the-bridge) with random replacements. The build before the bridge does it too.
- **How it shows.** A published view went from weeks with an offset of 2 days to weeks without one. Retention cut it, and it then got windows of 5 days. Three days' records were in two windows, at the webhook and in the topic.
  Another sequence lost two days' rows at both. Without retention, the first sequence counts each record once.
- **Cause,** from the code. A bridge starts at an edge that all the old windows share, since the cursor does not say which of them a destination has. If there is none, `FormerEdges::cut_by` takes the later end of the last old and new windows that are cut. A window of the other kind can span that time.
- **What could mend it.** The list of windows and periods in the cursor that [exchange-3](exchange-3-change-within-a-cut-window.md) describes. It has not been tried.
- **Test.** `test_each_record_counts_once_after_two_replacements` is expected to fail.
