# A new Kafka log that began at the old offset passed for the old one

- **Found by** a model, testing 0.5.0.
- **How it showed.** 100 of its 150 messages were never read, and `last_loss` was NULL. Nor was it set when an added partition had already deleted messages.
- **Cause.** Without topic ids, that looks just like the old log after its retention.
- **Fix.** When the last message read is gone, `last_loss` says that messages may be missing, unless the log is seen to still end there. An added partition that does not begin at 0 is a loss too.
- **Cost.** A needless warning, if retention takes that message within five seconds of the next one, or while no reader runs.
- **Test.** test_such_a_topic_is_a_loss_even_if_the_group_keeps_its_offset, and test_what_an_added_partition_has_deleted_unread_is_a_loss.
