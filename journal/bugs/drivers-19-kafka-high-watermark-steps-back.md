# A high watermark that stepped back passed for a cut log

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `last_loss` was set, and the partition was read again, though the broker had every message.
- **Cause.** The second reading ended at the first end of the partition that it met.
- **Fix.** It waits 3 s for the rest. A longer lag still passes for a cut, which loses nothing.
- **Cost.** A real cut is noticed 3 s later.
- **Test.** `test_a_high_watermark_that_steps_back_is_no_loss`.
