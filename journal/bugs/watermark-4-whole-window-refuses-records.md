# A roll-up's whole window refused records

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** After a retention was lengthened, a record for a day that had lost nothing was expired.
- **Cause.** The fix of ops-K11 refused one window's size past the cutoff, since a partition knew no edges.
- **Fix.** Each node gives its leaders the roll-ups' edges.
- **Cost.** None.
- **Test.** Rollups.ALongerRetentionTakesNoRecordForAWindowThatHasLostOthers.
