# Subscribers ended when a table's clock lost all its replicas

- **Found by** a model tester of the core
- **How it showed.** Every window came again as empty, also those that retention had removed, and then the subscription ended with `72000`.
- **Cause.** The new clock has no watermark, so all finals were withdrawn to come anew, and the oldest could not.
- **Fix.** Windows that retention has cut into stay as they were sent.
- **Cost.** None.
- **Test.** test_a_subscriber_outlasts_a_clock_that_starts_anew_after_retention, which was seen to fail first.
