# DROP SUBSCRIPTION closed other senders' feeds

- **Found by** a model tester of the clients and connectors.
- **How it showed.** After `DROP SUBSCRIPTION north`, the HTTP feed `north/gateway1` was closed, and its next rows were `late`.
- **Cause.** Every feed whose name began with `north/` was taken for the subscription's. A reader made the same mistake with `north/topic/`, when closing the feeds of lost partitions and when judging whether it had started before.
- **Fix.** All three ask `is_feed_of`, which wants the subscription's name, one of its topics and a partition's number.
- **Cost.** None. A sender that uses exactly such a name still shares the feed.
- **Test.** `test_a_subscription_closes_no_other_senders_feed` in `tests/kafka/test_kafka.py`.
