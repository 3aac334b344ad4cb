# A Kafka message with a byte-order mark was set aside

- **Found by** a model tester, as a lead, and reproduced on real processes.
- **How it showed.** It was `invalid`, as "not a JSON object or array". The message behind it was saved.
- **Cause.** A message was tested for its opening bracket before it reached the reader of files, which skips the mark.
- **Fix.** Both skip it with one function.
- **Cost.** None.
- **Test.** `test_a_message_may_have_a_byte_order_mark`, which was seen to fail.
