# Constant changes of a dimension hold a published table's retention (open)

- **Found by** a model, testing [the fix for expiring windows](sim-10-destination-misses-a-change.md), which caused it.
- **How it shows.** A small dimension got a row every second, valid since 2000. With a retention of 15 s and a healthy webhook, the oldest record grew 76 s old, and went only when the rows stopped. The published view need not join the dimension.
  Before that fix, without the publication, or with a row every 5 s, it stayed under 50 s. `retention_held_by` names a recent change, and not the publication.
- **Cause.** The cutoff moves only when no change is under way or unsent. Restatements are 2 to 5 s apart, so the next change always comes first. Only `hold_retention` bounds the wait, which by default doubles the retention, by up to a day.
- **Fix.** None is whole. [A patch](../patches/overtaken-changes.patch) lets only the dimensions that the published view joins count, and names the publication. It was left out with [the stop](sim-10-destination-misses-a-change.md#an-attempt-to-stop-the-publication) that it also has.
  Waiting only for earlier changes, as roll-ups do, would let a destination miss a later one. That is a wrong answer, while this costs only disk, so the first fix stays.
- **Test.** `test_retention_goes_on_amid_changes_of_a_dimension` is expected to fail. It may pass, since one pause between its changes lets the cutoff move.
