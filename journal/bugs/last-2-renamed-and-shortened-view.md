# A view that is renamed and shortened in one step holds no retention (open)

- **Found by** a model tester of the fix of [after-4](after-4-drop-frees-another-shortened-view.md), which did not bring it. 0.3.0 has no such hold at all.
- **How it showed.** Records were deleted within 8 s, and a subscriber that resumed from its last final got `72000`. With 2 s between the statements it did not.
- **Cause.** The clock looks for its longest view among the replaced ones by name.
- **Fix.** None was built. Holding whenever the longest view shrinks beside any replaced one would widen [beside-3](beside-3-dropped-view-holds-retention.md) to every drop.
  Both need the clock's record to know views by their ids.
- **Cost.** None.
- **Test.** `ShortenedViewTest.ItHoldsRetentionIfItIsRenamedInTheSameStep` is expected to fail.
