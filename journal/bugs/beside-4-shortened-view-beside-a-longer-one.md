# Dropping a longer view can end a shortened view's subscribers (open)

- **Found by** a model developer, by reading, and reproduced in simulation.
- **How it showed.** A view's windows went from 10 minutes to 10 s, and an hourly view of its table was dropped. A cursor from before gave `72000` two minutes later.
- **Cause.** The clock knows only the longest view's size, so the hold of [parts-2](parts-2-shorter-replacement-frees-retention.md) is made only when that one is shortened.
- **Fix.** Not tried. The clock would need each replaced view's old size.
- **Cost.** None.
- **Test.** `Deliveries.ACursorOutlastsAShorterReplacementAndTheDropOfALongerView` is expected to fail, and passes without the drop.
