# A Kafka broker that hangs stops idle partitions on the others

- **Found by** a model tester of the fix of [drivers-82](drivers-82-one-broker-down.md), which mended it only for a broker that refuses connections.
- **How it showed.** For about a minute, quiet partitions on a sound broker did not follow under `idle_after`.
- **Cause.** librdkafka keeps asking the hung broker for the topic's leaders until its socket times out, and without those no broker is asked for its ends.
- **Fix.** Only the client that never fetches is asked, and its sockets time out after 3 s.
- **Cost.** None.
- **Test.** `test_an_idle_partition_follows_though_another_broker_hangs`.
