# A change missed its minute on slow links

- **Found by** the simulation before 0.5.0, and a model that read the code.
- **How it showed.** In one simulated run, a subscription rested 7.5 s after a round of 26 s. A resumed restatement whose read failed midway also slept 30 s.
- **Cause.** The pause was counted from the round's end. The retry waited for the period of the windows that it had already sent.
- **Fix.** The pause counts from the round's start, and a retry looks only at the windows that are left.
- **Cost.** None.
- **Test.** `LateSubscribers.ALongRoundOfChangesIsFollowedByNoPause` and `LateSubscribersWithAFailedRead`.
