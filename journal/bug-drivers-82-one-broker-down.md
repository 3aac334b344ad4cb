# One unreachable Kafka broker spoiled the feeds of partitions on the others

- **Found by** a model tester of the clients.
- **How it showed.** With one of two brokers down, (a) a reader that moved opened the feeds that had timed out, so finals stopped for another `feed_timeout`,
  and (b) a quiet partition on the sound broker stopped following under `idle_after`, timed out, and was named in `missing_feeds`.
- **Cause.** The ends of all partitions were asked for in one call, and `rd_kafka_offsets_for_times` gives none if any broker fails.
- **Fix.** Each leader is asked in a call of its own, all at the same time. The reader reports for the partitions that were answered, and then fails as before,
  so `millrace.subscriptions` shows `failing`, the error and no `lag`. Nothing is reported for a partition whose end is unknown. At a reader's start such a
  partition's feed is left alone if it has timed out and has a committed offset. Any other is still opened, which starts its timeout again.
- **A wrong guess.** The test first expected one batch to move the watermark after the restart. It did not without the fault either, so the test keeps delivering.
- **Cost.** A short-lived thread for each broker every second, and a request for each topic's leaders at a reader's start. While a broker is down, the others'
  reports come every 4 s, not every second. A feed that has timed out and whose broker does not answer at a reader's start is not waited for, so a backlog
  there can be `late`, as it would be had the reader not moved. The finals name that feed.
- **Tests.** `test_an_idle_partition_follows_though_another_broker_is_down` and `test_silent_feeds_stay_so_if_a_reader_starts_while_a_broker_is_down`.
