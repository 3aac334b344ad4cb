# On slow links a large reference table cannot be saved, and each try causes elections

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** With links of 100 Mbit/s, an `INSERT` of 26 MB ended in `57P03` eight times of eight. Four tries caused 88 elections, and writes of records waited up to 4.6 s. At 300 Mbit/s it is saved.
  Under 0.5.0, which logged it in pieces, it was saved, but writes waited for 4 s and reads were refused.
- **Cause.** The table travelled in single messages, with all else behind them: to the leader, in its announcement, and again in the answer to each node that asked meanwhile.
- **Fix.** From layout 7, whoever needs a large change [fetches it in pieces](../large-changes-in-pieces.md), once. A query waits for that while pieces keep coming.
- **Cost.** A change of over 64 KiB takes several round trips and syncs. A statement still fails with `57P03` if its rows take longer than 8 s and half a second for each MiB.
- **Test.** `tests/limits/test_large_messages.py`. Its test of 26 MB no longer waits before it reads.

## Peers that were still lost

- **How it showed.** At 100 KB a second, in about one run of twenty. In 160 further runs it did not, but a link's queue reached 100 KB, which is a second's worth. At 30 KB a second, a change of 50 KB lost peers 21 times.
- **Cause.** A peer counted as heard only when a whole message had come. Pieces settle at 32 KiB, and one quick piece doubles them, as was guessed. They are also timed by the quicker follower, so they can pile up for the other.
  No size mends that, since a change of up to 64 KiB goes whole.
- **Fix.** Each arriving part of a message counts as a word from its sender, for heartbeats and for calls. Pieces are as they were.
- **Cost.** None. A call still fails after 1.6 s without any answer, and a follower stands after 3.5 s without a whole message from its leader.
- **Test.** `test_an_entry_that_takes_seconds_on_a_link_deposes_nobody`, whose case of 30 KB a second was seen to fail.
