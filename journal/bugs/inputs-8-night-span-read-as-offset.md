# A span over midnight was read as a time with an offset

**Found by** a model tester of the fixes.

**How it showed.** In a load without a zone, `2026-02-03 22:00-06:00` was saved as 04:00 of the next day.

**Cause.** Without a zone, only a text whose second time was the later one was taken for a span.

**Fix.** The rule is the one that a load with a zone had: such a text is invalid unless its second half is the load's own offset.

**Cost.** An offset west of Greenwich needs a `T` or seconds before it at any time of day. That was so already for the night's first hours.

**Test.** The spans in `record_reader_test.cpp`.
