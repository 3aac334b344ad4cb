# Finals named the writes of a node that had restarted

- **Found by** a model tester's check of the promises.
- **How it showed.** After one node with an open transaction was killed, 31 whole finals in a row named an unnamed write, though the node was back within 2 s.
- **Cause.** The clock could not tell a node that had restarted from one that had paused.
- **Fix.** It asks the node of a silent sender whether that still writes. See [the design](../writes-are-known-first.md).
- **Test.** `test_finals_name_no_write_of_a_node_that_has_restarted` in `tests/ingest/test_running_writes.py`.
