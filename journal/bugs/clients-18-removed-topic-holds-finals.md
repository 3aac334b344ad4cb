# A topic taken out of a subscription held all finals

- **Found by** a model tester of the clients and connectors.
- **How it showed.** After DROP and at once CREATE with fewer topics, finals waited five minutes.
- **Cause.** A successor of the same name kept all the feeds.
- **Fix.** It keeps only those of its own topics.
- **Cost.** None.
- **Test.** test_the_feeds_of_a_topic_that_is_taken_out_close.
