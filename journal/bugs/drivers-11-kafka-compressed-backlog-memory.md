# A compressed Kafka backlog took nodes past their memory

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Three subscriptions to gzip topics took nodes of 512 MiB to 1,300 MiB.
- **Cause.** librdkafka derives the size of a fetch from that of its queue, in compressed bytes, and decompresses a whole answer at once.
- **Fix.** A fetch asks for a 32nd of the queue, and at least 1 MiB. The second reading fetches only when it has nearly run out. What librdkafka holds is
  still not charged, so a topic that compresses far better than 32 to 1 takes more.
- **Cost.** More round trips to a distant broker.
- **Test.** `test_a_fetch_leaves_room_to_be_decompressed`, which checks the size that is asked for and not the memory.
