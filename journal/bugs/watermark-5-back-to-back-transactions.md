# One writer's transactions stopped the watermark

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** A loop of BEGIN, INSERT and COMMIT gave no final in 45 s.
- **Cause.** The watermark moved only in the clock's rounds, and by each the next transaction held it.
- **Fix.** A watermark that was held moves as soon as the hold ends.
- **Cost.** None.
- **Test.** TimekeeperTest.WritesThatFollowEachOtherBetweenRoundsDoNotStopTheWatermark.
