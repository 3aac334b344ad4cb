# A full log grew by a few pages for each election

- **Found by** the simulation, in one of about 1,000 seeds.
- **How it showed.** A node could not write its tables' files for about 20 s, while replicas moved to it and many leaders changed. Its log reached 1,740 KiB, which was 16 more than the check allows.
- **Cause.** A full follower refuses to restart its log twice in one term, but told that by the term of the log's base. After an election the leader's base is of the old term for a while, so each step of it cost the follower a page. One group took five.
- **Fix.** The follower remembers the term in which it last restarted. A leader whose first entry is not committed may need further restarts, and says so in `Rebase::is_needed`.
  A leader of 0.5.0 does not say so, so the follower remembers only once the upgrade is finalized.
- **Cost.** None. No message has changed its form.
- **Test.** `AFullFollowerRestartsItsLogOnceForALeaderWhoseBaseIsOfAnOlderTerm` and `ALeaderNeedsAFollowerToRestartItsLogUntilItsFirstEntryIsCommitted` in `consensus/tests/clauses_test.cpp`.
