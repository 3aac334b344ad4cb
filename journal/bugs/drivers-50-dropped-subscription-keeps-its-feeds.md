# A dropped subscription's feeds stayed open if its reader's node stopped

- **Found by** a model tester of the clients and connectors
- **How it showed.** They held all the table's finals until `feed_timeout`.
- **Cause.** Only nodes that ran a reader closed the feeds, and they tried once.
- **Fix.** All three replicas of the first reader's partition do, and try until the clock answers. Each try brings the catalog up to date first, so that a
  late one spares the feeds of a successor. If all three stop within those two seconds, the feeds time out as before.
- **Cost.** None.
- **Test.** test_the_feeds_close_though_the_reader_stops_just_after_the_drop, which was seen to fail first.
