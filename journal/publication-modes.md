# Two modes for a Kafka publication

## The problem

The topic is the only record of which keys a publication has sent. Once Kafka had deleted a row's message, a window that came whole could give that row no tombstone ([N4](bugs/N4-row-stays-after-its-message-is-deleted.md)).
0.5.1 sent a header `clear` on a made-up tombstone instead, which a consumer that goes by keys never sees. It kept the row, and nothing said so.

**Invariant: a topic gets a removal or a clear for each row that leaves, or its publication stops and says why.**

## Options

| option | verdict |
|---|---|
| Keep every sent key in a replicated table | It costs as much as a roll-up, and an erased key cannot be kept at all |
| Refuse any topic that is not compacted | Right, but most topics are not, and an alarm's consumer wants a log |
| **`upsert` on a compacted topic, and `append` on any** | Chosen. In a log the removal is in the value, so a `clear` is part of the form that every consumer knows |

## Choices within that

**A log uses one partition.** A `clear` must follow the rows that it removes, and Kafka orders only within a partition. Spreading by window would order a window's own messages, but not a clear of a range, and would need the number of partitions to be pinned.
Spreading by key would make consumers remember each row's partition, as the header did. One producer writes the topic anyway, so the cost is the consumers' parallelism. Whoever needs that takes `upsert`. The guide says to give such a topic one partition.

**The mark is saved before each commit.** The first design saved the topic's offsets with the cursor, up to a second later. It then had to guess whether a cut had taken messages that were committed after the last save, and a quiet topic, which retention empties, looked the same.
With the mark saved first, nothing lies beyond it. That costs one write to the table's clock and three small requests to Kafka for each transaction, as a webhook's batch already pays the first.

**A new topic is known by its ends.** librdkafka 2.0.2 does not tell a topic's id. Ends never fall, and must have grown by at least the messages just written, which catches a new topic that one transaction has made longer than the old.
That count needs delivery reports: without them a message that the broker refused looked like a new topic. The fault is saved, since the aborted messages lengthen the topic and would hide it from the next sender.

**A cut is a first offset that has risen.** Compaction leaves it alone, since the cleaner keeps the first segment's base offset. KAFKA-7556 asks to change that, and its patch was not merged.

**The default is chosen by the first sender,** because `CREATE PUBLICATION` contacts no destination. Brokers that lack `DescribeConfigs` get `append`. A stated `upsert` is believed there, since the check for cuts still holds the invariant. A refusal to tell is an error, and not a guess.

**A publication of 0.5.1 stops late.** Holding it to a compacted topic would stop most of them at the upgrade. It stops only where it would have sent the header, and `mode = 'append'` takes it on from there.
The first version of that both missed tombstones and stopped too often ([modes-1](bugs/modes-1-missed-tombstone-before-finalizing.md), [modes-2](bugs/modes-2-healthy-publication-stops.md)). Three things mend it.

- **The mark is stored before the upgrade is final too.** It follows the stored position. 0.5.1 reads no further than its own fields, and drops the mark when it saves. A topic that has grown beyond the mark shows that such a sender has run.
- **A partition keeps eight landmarks,** each an offset with the last window before it. The first message that Kafka has left is a poor bound in a quiet partition: it may be from today, while the deleted one before it is a week old.
  The landmarks before the longest pauses are kept, so the bound is off by about an eighth of the topic's retention at most. Message timestamps and `retention.ms` were rejected, since a limit on bytes or an operator can cut a topic too.
- **It stops only if a row can have left.** The table's clock knows whether a change replaced or deleted records. If it only added some, and the view has no `HAVING`, top or source view, the window is sent again and nothing is missed.
  A window can be read with a change that has no number yet, so the sender asks again before its cursor passes each restatement.

What remains is the time before the upgrade. If a partition has been cut and has no message of an earlier window, nothing shows what it had, and a change that may remove a row of that time stops the publication.
Sending 0.5.1's header there would keep it running, but would bring N4 back for consumers that go by keys.
That is modes-3, and `test_it_goes_on_if_the_topic_has_all_messages_of_the_changed_window` shows it as a known issue.

## What was not tried

No real broker was at hand: Debian and conda-forge have only clients. The stand-in follows the protocol's documents.
