# After a restore, what Kafka had got since the backup was late

- **Found by** a model tester of the operator's tools.
- **How it showed.** A table with idle_advance was restored before a large one. Its watermark leapt to the present meanwhile, so its subscription's 3,000
  newer messages were set aside.
- **Cause.** A table got its options back as soon as its own records were in, long before any sender could return.
- **Fix.** idle_advance is set last, after the subscriptions, and the restore first sends an empty request, from which the silence is counted. The first try
  opened a feed for that. It passed the test and still failed the tester's script, since opening a feed is no delivery.
- **Cost.** One more change of the catalog for such a table.
- **Test.** `test_no_table_counts_as_idle_until_the_restore_is_over`, which was seen to fail first. Only the tester's script showed the need for the empty
  request.
