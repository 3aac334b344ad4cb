# A damaged Kafka batch was skipped and committed

- **Found by** a model tester of the clients.
- **How it showed.** With sound batches behind a damaged one in the same fetch, the offset went past it and the reader stayed `running`.
- **Cause.** The reader trusted librdkafka to fetch the same offset again. Its source (`rdkafka_msgset_reader.c`) reports the error and goes on with the next
  batch. The mock sends one batch a fetch, which hid that.
- **Fix.** Any error of a partition drops what follows it and stops the partition, which is assigned again a second later at the offset behind its last good
  message. The tests' broker now sends several batches a fetch, in both formats.
- **Cost.** None.
- **Test.** `test_nothing_behind_a_damaged_batch_is_read`.
