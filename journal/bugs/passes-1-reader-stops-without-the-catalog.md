# Without the catalog's majority, one Kafka partition stopped its whole reader

- **Found by** a model, testing the fixes. 0.5.0 read on.
- **How it showed.** Two of the catalog's three nodes were down. A message came on a partition that had given no record since the last `ALTER SUBSCRIPTION`. Nothing more was saved from any partition of that reader, which showed `running`.
- **Cause.** A [pass](../kafka-rules.md) was stored only with a partition's first records, and one load holds all of a reader's partitions. A partition's first invalid message had the same effect, also in 0.5.0.
- **Fix.** A reader opens its passes as soon as it has taken the partitions over, and a witness can come later. If a change still fails, it starts again without the partitions that need one, and names one of them in its error. They hold the watermark until the catalog answers.
  Passes are opened as part of a delivery. Within the take-over, a change that was cancelled by `DISABLE` could have left one open.
- **Cost.** A reader waits 8 s for its first change of an outage to fail, and starts again for each partition that must wait. What a failover counts as read now includes partitions that have given no record.
  If the catalog is lost just as a subscription changes, before the old passes are closed, the whole reader still waits.
- **Test.** `tests/kafka/test_kafka_without_catalog.py`, seen to fail without the fix.
