# Retention stood still while nodes were restarted in turn

- **Found by** a model, testing 0.5.0.
- **How it showed.** With a restart every 3 s, records that were a day overdue were all readable after 75 s.
- **Cause.** Retention took a step every 10 s, and each new leader of the clock began that wait anew. It also forgot which restatements subscribers had yet to get.
- **Fix.** A leader's first ten steps are a second apart. The recent restatements and their ages are in the clock's log.
- **Cost.** Up to nine more log entries in each term.
- **Test.** CutoffTest.ItMovesThoughNoLeaderLastsThreeSeconds and ANewLeaderLeavesSubscribersTheirTimeForARestatement. The stored cluster's records again expire under a retention of a day.
