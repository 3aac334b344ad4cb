# A busy Kafka partition without records stopped all finals

- **Found by** a model, testing 0.5.0.
- **How it showed.** A transform left out all of one partition's messages. There were 8 finals in 60 s, instead of 58.
- **Cause.** A live partition always has a few messages on their way. With no records besides, it passed for a backlog that waits its turn, which neither times out nor idles.
- **Fix.** The reader keeps the end that it saw as a goal. A partition that has reached its goal is no backlog, and `idle_after` gives it the progress that was read before that goal.
- **Cost.** Such a partition follows the others one second later than a silent one.
- **Test.** test_a_busy_partition_that_gives_no_records_is_quiet.
