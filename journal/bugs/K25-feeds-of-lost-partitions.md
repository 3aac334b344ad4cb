# A topic that came back with fewer partitions held all finals

**Found by** a model's review of the code.

**How it showed.** The feeds of the partitions that were gone stayed open until `feed_timeout`.

**Cause.** A reader opened feeds for the partitions that it found, and closed none.

**Fix.** When it finds a topic's partitions, it closes that topic's other feeds, in one step and after it has opened the rest. A topic that is merely missing keeps its feeds.

A damaged batch still stops its partition. That is meant: skipping it would lose its messages.

**Cost.** A partition that is added again later is reported as having lost its offset.

**Tests.** `test_the_feeds_of_partitions_that_are_gone_hold_no_finals`.
