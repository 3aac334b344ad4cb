# On slow links a large reference table cannot be saved, and each try causes elections

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** With links of 100 Mbit/s, an `INSERT` of 26 MB ended in `57P03` eight times of eight. Four tries caused 88 elections, and writes of records waited up to 4.6 s. At 300 Mbit/s it is saved.
  Under 0.5.0, which logged it in pieces, it was saved, but writes waited for 4 s and reads were refused.
- **Cause.** The table travelled in single messages, with all else behind them: to the leader, in its announcement, and again in the answer to each node that asked meanwhile.
- **Fix.** From layout 7, whoever needs a large change [fetches it in pieces](../large-changes-in-pieces.md), once. A query waits for that while pieces keep coming.
- **Cost.** A change of over 64 KiB takes several round trips and syncs. A statement still fails with `57P03` if its rows take longer than 8 s and half a second for each MiB.
- **Test.** `tests/limits/test_large_messages.py`. Its test of 26 MB no longer waits before it reads.
- **Open.** At 100 KB a second, peers were still lost in about one run of twenty, with no pause in any node's log. So that test is marked as expected to fail again, though not strictly.
  The cause is not confirmed. `PieceSize` doubles after a single quick piece, so one may come to take over a second.
