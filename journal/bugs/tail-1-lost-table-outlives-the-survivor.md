# A table that a recovery lost stays lost, though its survivor is gone and its nodes are back

- **Found by** a model tester of the fix of [apart-1](apart-1-recover-discards-every-copy.md). 0.3.0 kept the table in one run.
- **How it showed.** The nodes that had been given up met the survivor, which then died for good. Restarted, they went on from their partitions, but a table that only they had did not exist, and the next `recover --accept-loss` deleted it after saying so.
- **Cause.** By the code, they keep the survivor's catalog, since it has been through a loss.
- **Fix.** None was tried. The rule that such a catalog counts is what keeps a survivor's writes.
- **Cost.** None.
- **Test.** `test_a_lost_table_comes_back_once_the_survivor_is_gone`, an expected failure.

This is the state of 0.4.0. [Incarnations](../incarnations.md) have since ended it.
