# One late shard had subscribers compute windows from the table

- **How it showed.** On 80 machines a shard was 30 s behind. Subscribers' nodes then scanned each record over 20 times, until views were suspended. After the loss of a zone, resumed subscribers did the same on a smaller scale.
- **Cause.** Combiners dropped the other shards' finals, whose panes had gone too. And a merger that lacked a partition sent every reader to the table.
- **Fix.** [Finals and their panes stay on the mergers](../late-finals-stay-on-the-mergers.md) until they are delivered, and subscribers wait for those.
- **Tests.** `LaggingShard` and `LateDelivery`.
