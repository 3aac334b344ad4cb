# A Kafka partition behind an open transaction passed for idle

**Found by** a model tester of the clients and connectors.

**How it showed.** While one producer's transaction stayed open, `idle_after` moved the partition's feed on, with a `lag` of 0. Other producers' punctual messages behind it were then `late`.

**Cause.** Under `read_committed`, Kafka gives the start of the first open transaction as a log's end.

**Fix.** A reader asks for the ends through a third consumer, which is `read_uncommitted` and fetches nothing. librdkafka sets the isolation for a whole consumer, and the high watermark that it remembers from its last fetch
is old while its queue is full.

**Cost.** One more connection from each reader to each broker. Finals wait for an open transaction, until it ends or the broker aborts it.

**Test.** `test_a_partition_behind_an_open_transaction_is_not_idle`, which failed before.
