# A publication never got past its own aborted transaction

- **How it showed.** A node died just before it committed 400,000 rows. With a round trip of 0.1 s, none had been committed 240 s later.
- **Cause.** Reading the topic back allowed 15 s for the next message, and librdkafka gives none while it skips aborted batches. Every retry met the same run.
- **Fix.** Silence is no error while the broker answers and its last stable offset lies ahead. A reading returns empty after 3 s and keeps its place, so the probes for where to start no longer cross the whole run each.
- **Test.** `test_a_new_sender_gets_past_its_forerunners_long_aborted_run`.
