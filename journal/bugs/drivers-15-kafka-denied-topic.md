# A topic that Kafka denied stopped the others

- **Found by** a model tester of the clients and connectors.
- **How it showed.** After a restart of the reader, the other topic was not read, and 570 of 805 punctual messages turned late.
- **Cause.** The fix of clients-8 excused only a topic that is unknown.
- **Fix.** Whatever a broker has against one topic is that topic's alone.
- **Cost.** None.
- **Test.** `test_a_topic_that_is_denied_does_not_stop_the_others`.
