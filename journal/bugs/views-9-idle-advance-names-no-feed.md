# Under idle_advance, finals did not name a dead feed

- **Found by** a model tester of the views.
- **How it showed.** Six of ten finals lacked a feed's records and named nobody.
- **Cause.** Only a timeout recorded an absence.
- **Fix.** One function moves the watermark, and records an absence for each open feed that it passes, also for a seal.
- **Cost.** Windows that idle_advance or a seal closes name the feeds that were merely quiet.
- **Test.** TimekeeperTest.WindowsNameTheFeedsThatASealOrIdleAdvanceHasPassed and TimeThatAFeedHadNotReachedIsCrossedOnlyInItsName.
