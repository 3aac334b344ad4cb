# Under `idle_after`, finals did not name the partitions that they had not waited for

- **Found by** a model's reading of the manual, which stated it as a limit.
- **How it showed.** A first final could lack what a quiet partition's producer had held back, and named no feed.
- **Cause.** The reader stated the other feeds' progress as the quiet partition's own.
- **Fix.** That progress is marked as presumed, so finals name the partition for the time that it skips. See [the design](../writes-are-known-first.md).
- **Test.** `test_finals_name_a_partition_that_only_follows_others` in `tests/kafka/test_kafka.py`.
