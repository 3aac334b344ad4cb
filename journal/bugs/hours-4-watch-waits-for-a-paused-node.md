# millrace watch waited longer for a paused node

- **Found by** a model tester of the fixes
- **How it showed.** With its node paused in the middle of a large final, that came after 6 to 8 s, against 2 to 4 s before the fix of drivers-48.
- **Cause.** A client sits out 5 s of silence during a transfer. A load asks another node whether the peer is lost, and `watch` did not.
- **Fix.** `watch` and `verify` ask any other node, by the name that theirs has in the catalog. One that shares no group with it probes it. A first fix asked only the other replicas of its partitions,
  and so missed a node that has none, or that `--cluster` calls by another name.
- **Cost.** A second link while a node is silent, and two new requests. Nodes of 0.5.0 refuse those, and the wait is then as before.
- **Test.** `test_a_watcher_soon_leaves_a_node_that_hangs_within_a_final`, which was seen to fail first. Its line trickles, so that it needs no stopwatch. Its cases "no partition" and "other name" were seen to fail with the first fix.
