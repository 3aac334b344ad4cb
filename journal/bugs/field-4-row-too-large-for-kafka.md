# A row that was too large for Kafka held up its publication, and no window was named

- **Found by** a model, testing 0.5.0.
- **How it showed.** The error said only "Message size too large".
- **Cause.** The producer knew nothing of windows.
- **Fix.** Each run of messages has a subject, which the error gives.
- **Cost.** None.
- **Test.** `test_a_row_that_is_too_large_for_kafka_is_named_by_its_window`.
