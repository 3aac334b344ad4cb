# A final lacked a feed's records and did not name it

- **Found by** a model tester acting as a user.
- **How it showed.** A feed was away for 20 minutes within an hour, and the hour counted 1,000 of 1,200 with no missing_feeds.
- **Cause.** Only the window's end was compared with the absence.
- **Fix.** Any overlap counts.
- **Cost.** None.
- **Test.** TimekeeperTest.AWindowNamesAFeedThatWasAwayForAnyPartOfIt.
