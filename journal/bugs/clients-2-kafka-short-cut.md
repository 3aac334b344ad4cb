# Kafka messages were committed unread after a short cut of the log

- **Found by** a model tester of the clients.
- **How it showed.** A busy log lost its last 30 messages and grew again. The offset was committed past 30 new messages that were never read, with no
  `last_loss`.
- **Cause.** A check looked only for the last message of the previous check, and then confirmed all that was fetched since. A cut between the two was never
  seen.
- **Fix.** The check reads the whole stretch again, from the last committed message on, and compares a digest. Checking the last message of each fetch would be
  cheaper, but librdkafka does not show where its fetches end, and 2.0.2 has no leader epochs.
- **Cost.** Every message is fetched twice. A backlog of 1.2 million messages in 24 partitions from librdkafka's mock, three runs each on three cores of a busy
  machine: 1.3 to 1.6 s and 2.5 to 3.2 µs of CPU a message, against 0.8 to 1.0 s and 1.5 to 2.2 µs. A reader's two consumers may hold a 32nd of `--memory`.
- **Test.** `test_a_short_cut_of_a_busy_log_is_noticed`.
