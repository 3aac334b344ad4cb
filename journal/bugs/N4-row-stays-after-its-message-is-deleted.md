# A consumer kept a withdrawn row whose message Kafka had deleted

- **Found by** a model, reading the manual of 0.5.0.
- **How it showed.** Kafka deleted a row's message, and its record was then deleted. The window came whole, without a tombstone, so the consumer kept the row.
- **Cause.** The topic is the only record of which keys were sent.
- **Fix.** The sender notices that the topic may have lost messages of a window that comes whole, or is taken back. It then sends the header `clear`, which tells consumers to drop the rows of those windows that they got from the deleted offsets.
  The header rides on a tombstone whose key has the usual form, so a consumer that does not know it is no worse off.
- **What else was weighed.** The row's own tombstone needs its key. Keeping every sent key on three replicas would cost as much as a roll-up, and the change logs lack erased keys. Stopping the publication would stop every quiet topic,
  since an empty partition does not show what it had. For the same reason, clearing the whole window and sending it again would repeat rows that the topic still has.
- **Cost.** A consumer of such a topic must remember each row's partition and offset. A topic that Kafka has cut gets a few needless tombstones.
- **Test.** `publications/test_deleted_messages.py`.
- **Still open,** as a model found, testing the fixes. A consumer that goes by keys and tombstones alone, as the manual of 0.5.0 told it to, keeps the row.
  `test_a_row_gets_its_tombstone_though_its_message_is_gone` is expected to fail.
