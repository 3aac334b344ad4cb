# A loss in Kafka could show nowhere

- **Found by** a model tester of the clients.
- **How it showed.** When Kafka had deleted unread messages and the reader's node died just after its next commit, no log, metric or `last_loss` said so. A
  reader that moved forgot `last_loss` too.
- **Cause.** librdkafka reset the offset by itself, and the loss was picked from its log once a second, into the reader's memory.
- **Fix.** librdkafka no longer resets an offset. The reader gets the error in order with the messages, stores the loss in the catalog, and only then reads on.
- **Cost.** A partition that has met a loss waits while the catalog has no majority. A subscription has two more fields in the catalog.
- **Test.** `test_a_loss_is_stored_before_the_offset_passes_it`.
