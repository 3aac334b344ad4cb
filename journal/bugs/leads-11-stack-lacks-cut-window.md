# A stacked roll-up disagreed with its source after an erasure

- **Found by** a model, testing 0.5.0.
- **How it showed.** The hours after `before` stayed, and the day on top of them had no row.
- **Cause.** The day was judged by the table's cutoff, and no saver followed erasures of expired time.
- **Fix.** The clock keeps the cut times under a restatement, and readers and savers compute those windows from the source.
- **Cost.** The call holds the source's retention, and waits until the window is saved.
- **Test.** test_without_records_a_cut_window_is_computed_from_a_finer_one_or_the_call_is_refused.
