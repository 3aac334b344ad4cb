# A Kafka reader never got past a producer's aborted run

- **Found by** a model, testing 0.5.1 against a stand-in broker that follows Kafka's rules for transactions.
- **How it showed.** A producer aborted 100 MiB, committed 100 readings, and aborted a little more. After 300 s the readings were not saved, 988 MiB had been fetched, and the reader advised raising `fetch.wait.max.ms`. Its partition held the watermark meanwhile.
- **Cause.** librdkafka gives no message while it skips aborted batches, and both the second reading and the check for stalls took that for silence. No [beacon](../kafka-landmarks.md) spared the second reading, since only the log's last two offsets were searched for one.
- **Fix.** Progress is now librdkafka's own fetch offset, which its statistics give each second as `next_offset`. The search for a beacon reaches sixteen times further back each time, up to half of the backlog.
- **Not chosen.** Any longer patience only moves the limit. Reading uncommitted messages shows progress, but not which of them were aborted. Counting fetched bytes would let a busy partition hide a dead one, since readers share a client.
- **Tests.** `tests/kafka/test_kafka_transactions.py`, which fails on 0.5.1.
