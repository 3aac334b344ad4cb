# A subscriber was told to remove a row that it never had

- **Found by** `LatePanesBySeed.ReadsAndSubscribersAgreeWithTheModel/26` on one commit, and by seeds 25, 31 and 49 on others.
- **How it showed.** Under `emit=changes`, a restatement removed groups that the subscriber did not hold. Its rows were right throughout.
- **Cause.** Its node read the window, which already had the next restatement, and sent the difference. Then that restatement's own rows came. They removed groups that had existed only in between.
- **Fix.** The first row changes after such a difference leave out the groups that the subscriber's version lacks. After a whole window, or if the node has dropped that version for lack of memory, a removal may still come once more.
- **Test.** Those seeds, of which 25 and 49 failed just before the fix. None aims at it.
