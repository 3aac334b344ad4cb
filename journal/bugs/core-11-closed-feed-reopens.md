# A closed feed opened again by itself

- **Found by** a model tester of the core.
- **How it showed.** A refused request and then close_feed left the feed open, and finals stopped.
- **Cause.** The request's report left up to 250 ms later, and so overtook the close.
- **Fix.** A report says how long ago its latest request began, and the clock ignores one from before the close. A new leader does not know when a feed
  closed, and opens it, which can only delay finals.
- **Cost.** None.
- **Test.** TimekeeperTest.OnlyARequestThatBeganAfterTheCloseOpensAFeedAgain.
