# A load on a slow line was taken for silent when the clock's node stopped

**Found by** a model tester of the fixes.

**How it showed.** At 700 kbit/s with `idle_advance`, or 1 Mbit/s with a short `feed_timeout`, a node stopped during a `millrace feed`. The watermark passed the running load, and the rest of its rows were `late`.

**Cause.** The fix of uploads-4 took a client's arriving bytes for a sign of life, but only a report told the clock which feed was that client's. The first report to a new leader waited behind the rows that were queued for that node.

**Fix.** A client sends its reports over a second connection, which carries no rows. Their timeout also runs while rows move on the first, since the kernel of a paused node goes on taking those.
The guess from arriving bytes is gone. It also knew only one feed for each client, which was the last to report.

Naming the feeds to every node was not chosen: a report could still wait at a node that no longer leads, while the leader gets no rows to see.

**Cost.** `millrace feed` and the library hold one more connection at each of the clock's nodes that they ask.

**Tests.** `test_a_load_on_a_slow_line_outlasts_the_node_of_its_clock`, in which 1,979 of 3,000 rows were late before, and `NetworkTest.OnlyAClientCallsApartOverAConnectionOfItsOwn`.
