# Hundreds of cheap views were all set apart, and then suspended

- **Found by** a model tester of the fix for [access-12](access-12-slow-view-stops-finals.md), which brought it in.
- **How it showed.** With 300 views that each matched a pattern, each record was scanned a thousand times, and finals were 14 s late after 35 s.
- **Cause.** The allowance was 2,048 units a record, and 256 among hundreds of sets, while a search is charged its worst case. So every set got a scan of its own. Each reserved
  8 MiB, which together overran the views' memory.
- **Fix.** The allowance is 65,536 units for a record and 8,192 for a group, however many sets there are. The scan of a slow set reserves a thirty-second as much.
- **Cost.** A view that really takes up to some 60 µs a record stays in the shared scan. The workers divide that, but the others wait for it.
- **Test.** `SlowViews.AHundredViewsWithPatternsShareTheirScans` and `SlowViews.AHundredSlowSetsAreNotSuspended`.
