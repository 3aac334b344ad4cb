# A Kafka reader that moved reopened dead feeds

- **Found by** a model tester of the clients.
- **How it showed.** After its node was killed, an empty partition whose feed had timed out held all finals for another `feed_timeout`.
- **Cause.** Every start of a reader opened the feeds of all partitions.
- **Fix.** A feed that is open or silent is left alone if its committed offset is at the partition's end. One with a backlog is still opened, or the first to
  deliver would make it late.
- **Cost.** One more request at a reader's start.
- **Test.** `test_a_reader_that_starts_again_leaves_a_silent_feed_alone`.
