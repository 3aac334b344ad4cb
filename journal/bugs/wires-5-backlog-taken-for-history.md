# After a restore, one Kafka partition closed windows over the others

- **Found by** a model, testing 0.5.0.
- **How it showed.** 17 of 29 finals had a sixth of their readings, and named no missing feed.
- **Cause.** Each partition's feed began behind the watermark, so the clock took it for a load of history. The first to catch up was the only one that counted.
- **Fix.** A reader states the watermark as the progress of its open feeds, before it reads and whenever a backlog is not waited for. Waiting only once a sibling has caught up would have spared live feeds, but one subscription could then still close windows over another.
- **Cost.** A new subscription with a backlog holds the finals of the table's other feeds, as in 0.4.0.
- **Test.** test_a_backlog_that_begins_behind_the_watermark_holds_it.
