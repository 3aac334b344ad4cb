# A Kafka partition of invalid or future messages stopped all finals

- **Found by** a model, testing the clients. 0.5.0 has it too.
- **How it showed.** One partition had only heartbeats, or only a meter whose clock was a day ahead. There was no final in 35 s, with a `feed_timeout` of 5 s and an `idle_after` of 2 s.
- **Cause.** Setting rows aside was a request of the feed, which was then active but had no times to report.
- **Fix.** After rows that gave no progress, the next go as a resend, of which the feed hears nothing. If any of those is neither invalid nor future, they are sent once more for the feed.
- **Not chosen.** Telling future records beforehand would go by one node's clock. Judging by outcomes in the table's clock would also time out senders over HTTP whose rows are being mended.
- **Cost.** The first poll after such rows is written twice. Messages that are mended after the timeout are late records.
- **Test.** test_a_partition_of_invalid_and_future_messages_is_quiet.
