# A cursor failed with 72000 after a view was replaced by a longer one

- **Found by** a model tester of the fixes to the cursors.
- **How it showed.** The subscriber lived through the replacement, but could not resume when its node was killed, until the first whole window an hour later.
- **Cause.** Only the old subscription knew that the new query's first windows had never been whole.
- **Fix.** Retention cuts into no open window of a view that it knows. So while one is cut, the cuts are older than the query, and a cursor that retention
  has not passed has no claim to those windows.
- **Cost.** None. A cursor that is first used after the first whole window has opened is still refused.
- **Test.** Deliveries.ACursorOutlastsALongerReplacementUnlessRetentionHasPassedIt, which was seen to fail first.
