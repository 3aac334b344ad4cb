# Closing a feed twice, or opening it again, erased the mark of its stalled upload

- **Found by** a model tester of the fix of [paused-8](bug-paused-8-passed-upload-lost-its-mark.md), which had left this.
- **How it showed.** A final lacked the stalled upload's row, and its `missing_feeds` was empty.
- **Cause.** A closed feed's marks that have an end were all taken for those of a retired Kafka feed, which end when that returns.
- **Fix.** The clock's leader remembers which feeds it has retired, and ends only their marks so.
- **Cost.** If a retired feed returns after a failover of the clock, whole finals can name it, up to the table's event time at its retirement.
- **Test.** `AStalledRequestStaysMarkedThoughItsFeedIsClosedAndOpened`, seen to fail.
