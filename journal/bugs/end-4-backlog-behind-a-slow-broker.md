# A Kafka backlog turned late if its broker was slow when a reader started

- **Found by** a model tester of the fix of [drivers-82](drivers-82-one-broker-down.md), which caused it.
- **How it showed.** 880 of 1,800 records were set aside, in a partition that had once timed out for being quiet.
- **Cause.** One call without an answer counted as nothing to read.
- **Fix.** That part is undone: a feed whose end is unknown is opened.
- **Cost.** A reader that starts beside a dead broker holds finals for another `feed_timeout`. A dead broker cannot be told from a slow one with a backlog.
- **Test.** `test_a_reader_that_starts_opens_only_the_silent_feeds_whose_ends_it_cannot_see`, seen to fail.
