# A topic that was made anew just after a first commit lost messages untold

- **Found by** a model tester of the fixes.
- **How it showed.** `last_loss` stayed NULL if the topic went, with its offsets, before the catalog had been told of them.
- **Cause.** The reader went by the catalog alone, which learns of offsets by asking Kafka for them.
- **Fix.** It also goes by the commits that Kafka has confirmed to it. Going by those that it had sent would have reported a loss after any failed commit. If
  its node dies in the same quarter of a second, the change still passes for retention.
- **Cost.** None.
- **Test.** `test_a_new_topic_that_has_deleted_up_to_the_old_offset_is_a_loss`, which no longer waits for the catalog.
