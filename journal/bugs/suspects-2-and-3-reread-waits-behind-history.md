# suspects-2 and suspects-3: one new price stops a live view's finals

- **Found by** a model tester on commit 6ac57f47.
- **How it showed.** A price that had taken effect 10 s before stopped the finals of a view that joins it. Just before the fix that took 49.5 s beside new hourly views, and 40 s beside 30 analysts.
- **Cause.** The price makes sealed panes stale, and a set seals nothing until it has read them again. That reading shared one lane with new views' first rounds, and on each leader two turns with reads of history. A set that resumed from suspension waited in the same way, and so did a seal whose time was in a slice that was read as history.
- **Fix.** Rereads and resumed sets have [lanes and turns of their own](../a-final-waits-for-its-own-set.md), ahead of history. A seal gives up such a slice, and reads its own time. The two cases now take 0.0 and 0.6 s.
- **Tests.** `FirstFinals.OfASetThatReadsAgainGoBeforeHistoryAndNewViews` and `OfAResumedSetGoBeforeHistoryAndNewViews`, in which no background job runs at all. `Decisions.AShortRereadWaitsForNeitherALongOneNorANewSet` and `ASealDoesNotWaitForASliceThatIsReadAsHistory`.
