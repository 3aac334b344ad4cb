# Constant changes of a dimension held a published table's retention

- **Found by** a model, testing [the fix for expiring windows](sim-10-destination-misses-a-change.md), which caused it.
- **How it shows.** A small dimension got a row every second, valid since 2000. With a retention of 15 s and a healthy webhook, the oldest record grew 76 s old, and went only when the rows stopped. The published view need not join the dimension.
  Before that fix, without the publication, or with a row every 5 s, it stayed under 50 s. `retention_held_by` names a recent change, and not the publication.
- **Cause.** The cutoff moves only when no change is under way or unsent. Restatements are 2 to 5 s apart, so the next change always comes first. Only `hold_retention` bounds the wait, which by default doubles the retention, by up to a day.
- **Fix.** The cutoff moves at once, and the deletion waits only for the changes that came before it. A later change is owed to nobody, since the view no longer shows the window. The reason now comes from the hold that binds. See [the table of holds](../table-of-holds.md).
  [An earlier patch](../patches/overtaken-changes.patch) let only the dimensions that the published view joins count, which left the bug for those.
- **Test.** `test_retention_and_a_publication_both_go_on_amid_changes_of_a_dimension`, and `PublishedCutoffTest.SteadyChangesNeitherHoldRecordsNorUseUpAHoldOfZero`.
