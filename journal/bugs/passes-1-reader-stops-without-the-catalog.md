# Without the catalog's majority, one Kafka partition stopped its whole reader

- **Found by** a model, testing the fixes. 0.5.0 read on.
- **How it showed.** Two of the catalog's three nodes were down. A message came on a partition that had given no record since the last `ALTER SUBSCRIPTION`. Nothing more was saved from any partition of that reader, which showed `running`.
- **Cause.** A [pass](../kafka-rules.md) was stored only with a partition's first records, and one load holds all of a reader's partitions. A partition's first invalid message had the same effect, also in 0.5.0.
- **Fix.** If a change of the catalog fails, the reader starts again without the partitions that need one, and names one of them in its error. They hold the watermark until the catalog answers. A witness can come later.
- **What failed.** Passes were opened as soon as their partitions were taken over, so that no first record needed the catalog. A tester then showed two wrong answers. After a failover, a pass that had made no record was closed at the log's end without a witness, and so gave the old zone to 50 messages of a topic that was made anew. And more passes stayed open under a subscription that showed `disabled`. That part was undone, since a wait is better than a wrong time.
- **The rest of the fix.** A partition's first record under a rule still waited in 0.5.1. Now [the statement opens the passes](../kafka-rules.md#a-rule-changes-only-between-passes), so a reader goes on without storing its own.
- **Invalid messages.** A partition still waited at its first invalid message, since `REFRESH PUBLICATION` must know of that. Now it reads on, but commits no offset until the catalog is back. The reader then starts again from the group's offset, as any successor would, and notes the message on that second reading.
  Noting it later from memory was rejected: a crash would lose it, and so would a refresh that came first.
- **Cost.** Such a partition's messages of the outage are read twice. A reader waits 8 s for its first change of an outage to fail, and starts again for each partition that must wait.
- **Test.** `tests/kafka/test_kafka_without_catalog.py`, seen to fail without each fix.
