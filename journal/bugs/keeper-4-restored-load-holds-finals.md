# An unnamed load held a restored table's finals

- **Found by** a model, testing 0.5.0.
- **How it showed.** Its feed came back open, held finals for `feed_timeout`, and was then missing for good.
- **Cause.** A backup kept the name of every open feed, also of those that end with their sender.
- **Fix.** It leaves those out.
- **Cost.** It needs layout 7.
- **Test.** RestoreLimitsTest.TheFeedOfAnUnnamedLoadIsNotRestored.
