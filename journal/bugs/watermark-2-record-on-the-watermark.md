# The watermark passed a COPY whose first record was on it

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** Of six exports of one day, loaded two at a time, 130,000 rows were late.
- **Cause.** Only a record after the watermark counted, so that a stale one in every request could not stop it.
- **Fix.** A write reports its earliest saved record, which may be on the watermark. Duplicates and late rows no longer count, so neither stops the watermark
  nor hides the rest.
- **Cost.** A pass over each write's outcomes.
- **Test.** TimekeeperTest.ALongChainOfWritesLetsTheWatermarkComeOnlyToTheirRecords, and
  FeedTest.ARecordThatOverlappingWritesAllRepeatDoesNotStopTheWatermark.
