# The survivor of an interrupted `recover` refused its vote for good

- **Found by** a model tester, reading the fix for [recovery-2](recovery-2-empty-replica-beats-the-survivor.md).
- **How it showed.** In a unit test only. One of two survivors has been told to give up the third replica, which then returns with the best log. The election needs all three, and `recover` finds nobody missing.
- **Cause.** A survivor supports no replica that it has given up, and forgot that only on finding a leader.
- **Fix.** If it has found none in 10 s, and a replica that it gave up asks with a better log, it takes that one back.
- **Cost.** None.
- **Test.** Clauses.TheSurvivorOfAnInterruptedRecoveryVotesForAVoterThatIsBack, which failed without the fix.
