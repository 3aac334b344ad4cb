# Knowing which Kafka log an offset counts in

## The problem

On a stand-in broker, a reader took 100 messages; the topic was deleted and came back with 150. The first 100 of those were skipped, with
`lag` 0 and no loss shown. A log that an unclean election cuts short, and that grows again, does the same. Separately, under
`auto.offset.reset=latest` a partition that was added later lost whatever it held when it was found.

## Options

| option | why not |
|---|---|
| Topic ids and leader epochs | The right tool, but Debian 12's librdkafka 2.0.2 has neither |
| A new consumer whenever a topic or partition is unknown | Kept, for a topic that loses partitions. Alone it misses a quick swap, a reader that is not running, and a cut log |
| Ask for the offset of a timestamp, which is stable in a log that only grows | One cheap request, but blind when messages share a timestamp, and librdkafka's mock cannot test it |
| Check the last message only when a reader starts | A running reader would commit the new log's offsets, and hide the gap for good |
| Check before every load | A round trip and a batch fetched twice, twenty times a second |
| **Commit a checksum of the last message, and look it up again** | Chosen |

The order matters. A newer place is committed only after an older landmark was found *after* the newer was fetched. Then the log was
the same one in between.

Checking once a second is enough to skip nothing, but not to count everything: the new log's later messages would move the feed's progress, and the
earlier ones would be `late` when they were read again. So a partition that wakes after a quiet second is checked before its messages are used.

A missing landmark may also be retention's doing, which the log's first offset shows, or compaction's, which nothing shows. The latter
costs a second reading, which is safe.

`latest` is no longer left to librdkafka, which applies it to every offset that is missing or out of range. The first start commits the ends of all
partitions, and from then on no offset means the beginning. Open feeds are the evidence that a start is not the first, since deleting a topic deletes its offsets.

## Cost

A backlog of 2.4 million messages in 48 partitions, from the mock, on a busy machine. Each range is over six or twelve runs.

| | seconds | CPU, µs a message |
|---|--:|--:|
| No checks | 1.4 to 2.6 | 1.7 to 2.5 |
| With checks, as first written | 2.4 to 3.4 | 1.8 to 2.5 |
| With the second consumer told of the topics at the start | 1.4 to 2.6 | 1.7 to 2.4 |

I expected every check to be slow. In fact the first took 885 ms, waiting for librdkafka's timer to fetch the topic's metadata, and later ones take
2 to 7 ms for 16 partitions. A reader now has twice the connections, and an idle cluster with three readers uses about 1.5% of a core more.

None of this has run against Apache Kafka itself. `tests/harness/changing_broker.py` stands in for it.

## When the landmark has expired

Once retention had taken the last committed message, any log passed for the old one, and what had been fetched since was committed unchecked. If the log was replaced just
then, its messages up to that offset were skipped. Now what the log still has, up to the last message fetched, is read again and must be just what was fetched. Otherwise the partition is read from its
beginning. Always doing the latter would have been simpler, but would restart the reader whenever a quiet partition woke after its retention.

Two cases cannot be decided without topic ids. In both, the group keeps its offset *n*, which Kafka itself does not do for a deleted topic.

- The new log has already deleted everything before *n*. Its first offset, its end and all that can be fetched are then what the old log would have shown after retention, had the same messages come.
  So no request tells them apart. Nothing that can still be read is skipped, but the loss is not reported.
- The new log has the same message at *n* - 1, with the same timestamp. Only reading all of it again could show an earlier difference, and no check of bounded cost does that.

## Later

The exemption for busy partitions [made records late](bugs/leads-13-busy-log-replaced.md), so every load is now checked first. The first undecidable case is now [reported as a possible loss](bugs/clients-K4-expired-landmark.md).

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Kafka logs that change

Each offset is committed with a checksum of the last message read, and a message is used only after a second reading of all messages since the last check has given the same.
So new messages are fetched twice. A backlog is fetched once, since one message at its end vouches for it. A reader makes that check when it starts, after every fetch, and every five seconds while a partition is quiet.

Debian's librdkafka has no topic ids, so a log is known only by its messages. If retention has deleted the last one read, the reader makes sure that it skips none that remain.
Unless the log then still ends where the reader left it, `last_loss` says that messages may be missing.
A new log passes for the old one if the group keeps its offset, and the log either has that very message there, with its timestamp, or begins just at the offset, as the old one was seen to.

A backlog's last message is sought before the first open transaction, and further back if the log ends in aborted ones. librdkafka gives nothing while it skips aborted messages, so its statistics say whether it is getting on.

After a loss, the feed is named as missing from its progress on. If retention made the gap, that ends with the first ten records behind it. Otherwise it ends at the time when the loss was found. The table's lateness is added to both.
