# Compressed Kafka backlogs took small nodes far past their memory

- **Found by** a model, testing 0.5.0.
- **How it showed.** Twelve subscriptions took nodes of 256 MiB to about 700.
- **Cause.** A fetch was never under 1 MiB, and librdkafka unpacks it at once, here into 170,000 messages.
- **Fix.** That floor came from `message.max.bytes`, which is now lowered too. A fetch is a 2,048th of the node's memory, and [less among many readers](wires-8-read-backs-pass-memory.md).
- **Cost.** Nodes under 2 GiB need more round trips for a backlog.
- **Test.** test_a_small_node_makes_smaller_fetches.
