# Kafka set the readings of the repeated hour aside

- **Found by** a model, testing 0.5.0.
- **How it showed.** Of one meter's 24 local times, in order, 16 were saved. `millrace feed` saved all.
- **Cause.** Each message was judged alone, since which are polled together is chance.
- **Fix.** From the first load with such a time, a partition's messages go through one reader, as a pipe's rows do, until nothing waits in it. No offset is committed meanwhile, so a successor reads the same run.
- **Cost.** Such a partition holds finals for two or three hours that night. Its records wait on disk. What the reader remembers, about 50 bytes a meter, is not charged to the node's memory.
- **Test.** tests/kafka/test_kafka_repeated_hour.py, and test_the_repeated_hour_is_placed_by_order_or_refused_whole[kafka].
- **Since then.** [The pass must be stated](../stated-passes.md), so nothing waits for that hour. That replaced this fix and its tests.
