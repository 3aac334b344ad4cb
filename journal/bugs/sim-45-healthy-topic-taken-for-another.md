# A topic that had lost nothing was taken for another

- **Found by** the simulation, in seed 45 on `a9f66fd0`. It came with the fix of [connectors-8](connectors-8-new-topic-drops-removals.md), and was never released.
- **How it showed.** After a failover, a log got a `clear` although Kafka had deleted none of its messages. Under `upsert` the publication could have stopped.
- **Cause.** A sender that finds none of its messages takes the topic for another, if one was committed. It inferred that from the mark's offsets. But the mark is saved before the commit, and aborted messages take offsets too.
  A compacted topic whose rows have all left has none of the messages either.
- **Fix.** The position says whether a message must be there. That is set after a commit whose last message is no tombstone, and cleared before one whose last message is. It does not count after a loss, which may have taken the position back.
- **What it leaves.** A topic that is made anew under its name, and that others have made longer than the old one, goes unnoticed if the last message was a tombstone, or until the upgrade is finalized. Nothing that the client library shows tells the first from a compacted topic.
- **Cost.** One byte in a position, in layout 9.
- **Test.** `TopicSink.TakesATopicWithoutItsMessagesForAnotherOnlyIfOneMustBeThere`, and `test_a_row_that_went_to_an_earlier_topic_is_taken_back_or_stops_it` for a topic that really is another. Only the simulation has the case of tombstones.
