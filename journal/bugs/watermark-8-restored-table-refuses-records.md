# A restored table with a roll-up refused recent records

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** A resend was expired, in a month that was still open.
- **Cause.** The fix of ops-K11 took any window that the cutoff cuts into for a saved one.
- **Fix.** Only one that has been saved counts. A restored roll-up does not know where its saving began, so once such a window had closed it counted as saved, until [core-70](core-70-restored-rollup-expires-records.md).
- **Cost.** None.
- **Test.** Rollups.OnlyASavedWindowThatTheCutoffCutsIntoRefusesRecords.
