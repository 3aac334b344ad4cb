# A view that was made shorter and dropped still holds retention (open)

- **Found by** a model tester of the fixes
- **How it showed.** Nothing had expired 40 s after the drop, at a retention of 5 s.
- **Cause.** The fix of parts-2 ends its hold early only if no other view of the table was ever replaced.
- **Fix.** Tried and undone. The clock's leader noted which views had been replaced before the hold, and ended it when only those were left. That
  [freed records that a subscriber needed](after-4-drop-frees-another-shortened-view.md). A fix needs each replaced view's id and old size in the clock's stored record.
- **Cost.** None.
- **Test.** `ShortenedViewTest.ItsDropFreesRetentionBesideAViewThatWasReplacedEarlier` is expected to fail.
