# Leadership kept returning to a node whose syncs took over 2 s

- **Found by** a model tester of the fix of core-17.
- **How it showed.** With another node down, there were 17 to 19 handovers in 90 s, and a fifth of the writes were refused after 8 s.
- **Cause.** Fitness went by the age of the write in flight, so the node was fit for the first 2 s of each, which is all that a preferred leader needed.
- **Fix.** A follower says whether its last write took over 2 s, and gets no leadership for preference's sake while it did. It can still take over from a leader that must leave, and be made a voter.
- **Cost.** A flag in a message of protocol 4. An idle node that had one slow write leads again 30 s later.
- **Test.** PushingBack.LeadershipReturnsToASlowDiskOnlyOnceThatIsFastAgain, which failed without the fix once its writes had pauses between them.
