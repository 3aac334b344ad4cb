# A topic that was made anew lost messages untold

- **Found by** a model tester of the clients.
- **How it showed.** Kafka deletes a group's offsets with their topic. The reader then took the new topic for a first start: it told of no loss, and under
  `latest` skipped what the new topic held.
- **Cause.** The only evidence of earlier reading was in the offsets themselves.
- **Fix.** The catalog keeps which partitions have had an offset, and a closed feed shows that an earlier subscription of the name read one. Such a partition
  without an offset is a loss, and is read from its beginning. `latest` skips only if the topic has no feed at all.
- **Cost.** A subscription that is made again under its name with another `group.id` reads from the beginning, and shows a possible loss.
- **Test.** `test_a_topic_that_is_made_anew_without_its_offsets_is_a_loss`.
