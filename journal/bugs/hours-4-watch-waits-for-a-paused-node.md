# millrace watch waited longer for a paused node

- **Found by** a model tester of the fixes
- **How it showed.** With its node paused in the middle of a large final, that came after 6 to 8 s, against 2 to 4 s before the fix of drivers-48.
- **Cause.** A client sits out 5 s of silence during a transfer. A load asks another node whether the peer is lost, and `watch` did not.
- **Fix.** `watch` and `verify` ask as a load does, through `Router::inquire_after`.
- **Cost.** A second link while a node is silent. They still sit out the 5 s at a node that has no partition of the table, or that `--cluster` calls by another name than its own.
- **Test.** `test_a_watcher_soon_leaves_a_node_that_hangs_within_a_final`, which was seen to fail first. Its line trickles, so that it needs no stopwatch. Its case "no partition" is expected to fail.
