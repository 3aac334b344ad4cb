# A cheap view with a pattern was late beside slow views of another table

- **Found by** a model tester of the fix for [finals-2](finals-2-regex-view-behind-queries.md).
- **How it showed.** Beside 16 views that take 1 ms a record, its finals took up to 22 s.
- **Cause.** It was taken for slow, and queued with them for their turns.
- **Fix.** The larger allowance of [finals-4](finals-4-cheap-views-set-apart.md) keeps it in the shared scan, and its finals take 0.6 s. Views that are really slow still share their turns.
- **Cost.** None of its own.
- **Test.** `SlowViews.AHundredViewsWithPatternsShareTheirScans`.
