# A load on a slow line is taken for silent when the clock's node stops

**Found by** a model tester of the fixes. **It is open.**

**How it shows.** At 700 kbit/s with `idle_advance`, or 1 Mbit/s with a short `feed_timeout`, a node stops during a `millrace feed`. The watermark passes the running load, and the rest of its rows are `late`.

**Cause, by the code.** The fix of uploads-4 takes a client's arriving bytes for a sign of life, but only a report tells the clock which feed is that client's. `Term::clients` starts empty in each term,
and the first report to the new leader waits behind the rows that are queued for that node.

**What was tried.** It was reproduced, and no fix was tried: there was no time to test a change to the clock. A connection of their own for reports would keep them out of the rows' queue.
Or a client could name its feeds to every node before it sends rows there, so that a new leader knows it.

**Test.** `test_a_load_on_a_slow_line_outlasts_the_node_of_its_clock`, which is expected to fail. In two runs of two, 1,979 of its 3,000 rows were late.
