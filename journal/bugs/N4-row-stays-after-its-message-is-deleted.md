# A consumer kept a withdrawn row whose message Kafka had deleted

- **Found by** a model, reading the manual of 0.5.0.
- **How it showed.** Kafka deleted a row's message, and its record was then deleted. The window came whole, without a tombstone, so the consumer kept the row.
- **Cause.** The topic is the only record of which keys were sent.
- **Fix.** The sender notices that the topic may have lost messages of a window that comes whole, or is taken back. It then sends the header `clear`, which tells consumers to drop the rows of those windows that they got from the deleted offsets.
  The header rides on a tombstone whose key has the usual form, so a consumer that does not know it is no worse off. Its group has zeros and empty strings. Nulls came first, but a consumer with typed keys may refuse those.
- **What else was weighed.** The row's own tombstone needs its key. Keeping every sent key on three replicas would cost as much as a roll-up, and the change logs lack erased keys. Stopping the publication would stop every quiet topic,
  since an empty partition does not show what it had. For the same reason, clearing the whole window and sending it again would repeat rows that the topic still has.
- **Cost.** A consumer of such a topic must remember each row's partition and offset. A topic that Kafka has cut gets a few needless tombstones.
- **Still open,** as a model found, testing the fixes. A consumer that goes by keys and tombstones alone, as the manual of 0.5.0 told it to, keeps the row.

## Why no fix is whole

Say that a row has been sent, Kafka has deleted its message or the topic was made again, and the brokers are then out of reach. The row's key is erased, and `VACUUM` returns.
It must return, since a destination that is down delays only its own publication. From then on no node's files have the key, as `purged` promises, and after a restart no memory has it either. Only the consumer does.
A tombstone is the key itself, so no sender can make it. Whatever it sends must name the row in some other way, as `clear` does, and a consumer that knows only keys does not understand that.

The other way out is never to let Kafka delete the message. Sending each row again before that would break "exactly once", and cannot be done while the brokers are away. Refusing topics that are not compacted would stop publications that work today, and a topic can be changed later.

This does not cover a row that leaves for another reason than an erasure. Its key could be kept: each batch's keys would be saved in a replicated table before Kafka gets them, for as long as their windows can change.
That table would need erasure, retention, recovery and room as a roll-up does, and would lack whatever was sent before it. It has not been built.

## The fix in 0.6

The header is gone. A publication has [one of two modes](../publication-modes.md), and stops where it could not give a tombstone. The tests are in `publications/test_modes.py` and `publications/test_from_the_last_release.py`.
