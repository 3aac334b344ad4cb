# A feed saved records into another cluster

- **Found by** a model tester of the operator's tools.
- **How it showed.** One node was emptied and joined to a second cluster. `millrace feed` reported 6,000 saved, and 1,995 of them were in that one. A backup took its
  partitions too.
- **Cause.** Only nodes put their cluster's tag on messages. A command sent zero, which every cluster accepts, and named tables by id.
- **Fix.** A client takes the tag of the cluster that most of its addresses belong to, since the first to answer may be the stray. A node refuses another cluster's
  request at once, so the client turns to the next replica.
- **Cost.** One more round trip when a client with several addresses starts, and three new kinds of message.
- **Test.** test_commands_keep_away_from_a_node_that_went_to_another_cluster.
