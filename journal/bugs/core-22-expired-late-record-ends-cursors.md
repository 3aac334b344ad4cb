# A restatement that moved nothing made cursors fail with 72000

- **Found by** a model tester of the core.
- **How it showed.** Its only late record had expired meanwhile. Cursors from before it were refused.
- **Cause.** A record's time was noted as changed before its outcome was known.
- **Fix.** Records that come back expired are not noted.
- **Cost.** None.
- **Test.** Deliveries.ALateRecordThatHasExpiredEndsNoCursor, which was seen to fail first.
