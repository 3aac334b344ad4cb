# A Kafka message with a byte-order mark is set aside (open)

- **Found by** a model tester, as a lead, and reproduced on real processes.
- **How it showed.** It was `invalid`, as "not a JSON object or array". The message behind it was saved.
- **Cause.** By that error, the mark is not skipped as it is in a file.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `test_a_message_may_have_a_byte_order_mark` is expected to fail.
