# A changed topic went unnoticed if nothing was read from it

- **Found by** a model's review of the code, and shown by a model tester of the clients.
- **How it showed.** A topic was made anew and had grown past the old offset. (a) Nothing had been read since the offset was set. (b) The new log had already
  deleted up to that offset.
- **Cause.** (a) The offset had no landmark. (b) A landmark that had been deleted counted as found.
- **Fix.** (a) The message before the offset is taken for its landmark. (b) A deleted landmark counts as retention only while the group still has its offset,
  which Kafka deletes with a topic. If a broker did keep the offset, no fix is possible without topic ids, which librdkafka 2.0.2 lacks: a topic that deleted its
  100 read messages and got 50 more, and a new one of 150 that deleted its first 100, answer every request alike. The tester's script for (b) keeps the offset,
  and so still fails.
- **Cost.** One more request when a landmark is missing.
- **Test.** `test_a_change_is_noticed_before_any_message_was_read`, `test_a_new_topic_that_has_deleted_up_to_the_old_offset_is_a_loss`, and
  `test_retention_of_what_was_read_is_no_loss` for the history that must raise no alarm.
