# A merger stopped on a removal from history that it had just dropped

- **How it showed.** Seed 107 broke the invariant that removed records were in some pane.
- **Cause.** A seal plans its removals in one turn of the set, and applies them in another. In between, another round's edit dropped a minute of history.
- **Fix.** An edit passes over the deltas and removals of time that the merger no longer holds. At first that left out a stretch of which only the beginning had gone, and the same could happen there.
- **Test.** `Removal.IsPassedOverIfItsHistoryHasGoneSinceItWasPlanned`.
