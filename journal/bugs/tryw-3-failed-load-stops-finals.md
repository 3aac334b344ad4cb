# A failed load stopped finals for many times `feed_timeout`

- **Found by** a model, testing the fixes for 0.5.1.
- **How it showed.** With a timeout of 5 s and a file every 5 s, the last final was 65 s old. Beside a job that kept failing, there was none.
- **Cause.** A long gap between deliveries counts as a twentieth of the timeout, in case it was an outage. And each `unfinished-` feed opened where the one before held the watermark.
- **Fix.** For those feeds a gap counts in full, and they time out together with the oldest. That alone still failed where each load ran just as the last one's feed timed out, so one that is left before the watermark has moved shares that timeout too. Starting a later one further on would have passed its records without naming it in `missing_feeds`.
- **Cost.** A load that fails while another's feed is open has less time to be mended.
- **Test.** `test_a_failed_load_times_out_between_sparse_deliveries`, `test_a_load_that_fails_after_another_timed_out_starts_no_new_wait` and `test_loads_that_keep_failing_do_not_stop_finals`, seen to fail without the fix.
