# A subscriber may be told to remove a row that it never had

- **Found by** `LatePanesBySeed.ReadsAndSubscribersAgreeWithTheModel/26`, on one commit. Other timings have not shown it again.
- **How it showed.** Under `emit=changes`, a restatement removed two groups that the subscriber did not hold. Its rows were right at the end.
- **Cause, as far as we traced it.** After a failover its node read the window, which already had the next restatement, and sent the difference. Then that restatement's own rows came. They removed groups that had existed only in between.
- **State.** Nothing was changed. A removal may come once more, and removing a missing row does no harm. But `Told::take` excuses that only after a whole message, so the check can fail again.
