# A load on a slow line was taken for silent

**Found by** a model tester of the fixes.

**How it showed.** At 1 Mbit/s, `idle_advance` or `feed_timeout` passed a running `millrace feed`, and most of its file was `late`.

**Cause.** Its reports to the table's clock waited for a minute behind its own rows.

**Fix.** While a client's report is overdue and its bytes are reaching the clock's node, the clock takes the feed for active. The urgent lane would not have done: the kernel and a frame in hand
hold over ten seconds of such a line. A new leader of the clock knows the client only once a report has come through, and waits for it 30 s, or `feed_timeout`.

**Cost.** Two system calls a second for each client with an open feed and no recent report.

**Test.** `test_a_load_on_a_slow_line_is_not_taken_for_idle`, which failed before.

**Since then** reports have a connection of their own, which replaced this fix: see losses-6.
