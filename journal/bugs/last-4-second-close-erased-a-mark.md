# Closing a feed twice, or opening it again, erased the mark of its stalled upload

- **Found by** a model tester of the fix of [paused-8](paused-8-passed-upload-lost-its-mark.md), which had left this.
- **How it showed.** A final lacked the stalled upload's row, and its `missing_feeds` was empty.
- **Cause.** A closed feed's marks that have an end were all taken for those of a retired Kafka feed, which end when that returns.
- **Fix.** The clock records which feeds were retired, and ends only their marks so. At first only its leader remembered, which was [undone-3](undone-3-retired-feed-named-after-a-failover.md).
- **Cost.** As there.
- **Test.** `AStalledRequestStaysMarkedThoughItsFeedIsClosedAndOpened`, seen to fail.
