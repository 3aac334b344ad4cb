# A JDBC batch under auto-commit made its own rows late

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Of a day's 28,800 readings, meter by meter, 2,255 were saved, and the first hour was final with 92 of 1,200. Such a batch without a zone also lost the repeated hour.
- **Cause.** The driver sends a Sync after 255 statements, and then after every 256. Each ended the transaction, and so its hold on the watermark.
- **Fix.** After exactly those numbers of inserts of records, and nothing else, the hold stays until the next statement of another kind, or for 5 s. An error in preparing that statement at first discarded the progress of the batch; `test_such_a_batch_counts_though_the_next_statement_is_wrong` shows it. Each part has its own `now()`, or two real batches of 255 would share keys.
  Waiting after every batch would let a steady sender stop the watermark. The protocol gives no other sign, so a driver that cuts its batches otherwise needs a transaction.
- **Cost.** After a batch of exactly 255, 511 and so on, finals can come 5 s later.
- **Test.** `longBatches` in `test_jdbc`, which was seen to fail, and `test_a_batch_that_only_looks_like_a_part_of_one_ends`.
