# One unreachable Kafka broker spoiled the feeds of partitions on the others

- **Found by** a model tester of the clients.
- **How it showed.** With one of two brokers down, (a) a reader that moved opened the feeds that had timed out, so finals stopped for another `feed_timeout`,
  and (b) a quiet partition on the sound broker stopped following under `idle_after`, timed out, and was named in `missing_feeds`.
- **Cause.** The ends of all partitions were asked for in one call, and `rd_kafka_offsets_for_times` gives none if any broker fails.
- **Fix.** Each leader is asked in a call of its own, all at the same time. The reader reports for the partitions that were answered, and then fails as before,
  so `millrace.subscriptions` shows `failing`, the error and no `lag`. Nothing is reported for a partition whose end is unknown. At a reader's start such a
  partition's feed is opened, which starts its timeout again. Leaving it alone was tried, and caused [end-4](end-4-backlog-behind-a-slow-broker.md). So part (a) of the tester's script exits with 1 again.
- **A wrong guess.** The test first expected one batch to move the watermark after the restart. It did not without the fault either, so the test keeps delivering.
- **Cost.** A short-lived thread for each broker every second, and a request for each topic's leaders at a reader's start. While a broker is down, the others'
  reports come every 4 s, not every second.
- **Tests.** `test_an_idle_partition_follows_though_another_broker_is_down` and `test_a_reader_that_starts_opens_only_the_silent_feeds_whose_ends_it_cannot_see`.
