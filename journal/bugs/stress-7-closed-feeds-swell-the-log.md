# Closed feeds made every later write dearer

- **Found by** a model's soak test of 0.5.1, in which log writes rose from 0.7 to 1.9 MB a second.
- **How it showed.** After 4,000 jobs had each used and closed a feed, five records a second cost 1.7 MB of log a second instead of 0.23.
- **Cause.** Each move of the watermark logged the clock's whole state, which kept closed feeds until the table had 20,000.
- **Fix.** A table remembers only the last 100 closed feeds, which also bounds the work of each round. That replaces the forgetting of leased feeds after ten minutes.
  Silent feeds and absences cannot be forgotten, so an entry leaves out the feeds and absences that are as before. That part begins once an upgrade is finalized.
- **Cost.** `millrace.feeds` no longer lists feeds that were closed long ago.
- **Test.** `TimekeeperTest.OnlyTheFeedsThatWereClosedLastAreRemembered` and `ALogEntryDoesNotGrowWithTheFeedsThatHaveFallenSilent`.
