# A feed that closed during a transaction lost its progress

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** A load and its close_feed in one transaction left the table without a watermark.
- **Cause.** The hold kept the watermark back, and a closed feed no longer counts.
- **Fix.** The clock's record keeps how far the feeds had come when one closed, and the watermark goes there once none is open.
- **Cost.** None.
- **Test.** TimekeeperTest.AFeedThatClosesDuringAWriteMovesTheWatermarkAfterIt.
