# One deleted topic made another's messages late

- **Found by** a model tester of the clients.
- **How it showed.** While one topic of a subscription was missing, the others were not read. Their feeds timed out, and their messages were late afterwards.
- **Cause.** Listing the partitions threw at the first missing topic.
- **Fix.** Each topic is listed alone. A missing one stops the others only if it has never been read, since it then has no feeds to hold the watermark. The
  reader is `failing` meanwhile.
- **Cost.** None.
- **Test.** `test_a_deleted_topic_does_not_stop_the_others`.
