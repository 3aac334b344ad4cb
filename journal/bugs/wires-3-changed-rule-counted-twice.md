# A change of zone or transform saved Kafka messages twice

- **Found by** a model, testing 0.5.0.
- **How it showed.** 12,940 messages made 13,562 records. `REFRESH PUBLICATION` and a restore did the same to all that they read again.
- **Cause.** Under the new rule, a message that was read again got another key.
- **Fix.** A message that is read again [goes by its old rule](../kafka-rules.md). A first fix trusted the group's offset to say how far that had read, and so failed when a commit was lost.
- **Cost.** A change waits for the load under way, for at most 30 s. The catalog keeps the rules, from layout 7. Each load takes one more round trip.
- **Test.** tests/kafka/test_kafka_rules.py.
