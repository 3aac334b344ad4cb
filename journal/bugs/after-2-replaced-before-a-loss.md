# A node that was replaced before a loss is said to hold lost writes

- **Found by** a model tester of the fix of [tools-37](tools-37-replicas-discarded-without-a-report.md), which brought it.
- **How it showed.** A node was down and drained. Later two others were lost and the rest recovered. When the first returned, its replicas stopped, `status` failed, and `recover` named
  writes that would be lost, though the cluster had them all. No group was held up.
  One simulated seed in 100,000 (1090044, on c1c2ab7) met it without `recover`. A new group had one founder that never started and one that lost its disk, so it counted a loss, though the third had its whole log.
  A learner that had been down returned with just that log, as a trace of both showed, and stopped.
  Seeds 4007928 and 4065735 look the same in their logs, and were not traced.
- **Cause.** Its log lacks the loss, as does that of a node which was given up. The floor that covered it before the loss has been replaced.
- **Fix.** None was built. For the seed's case a membership would have to name the last entry that outlasted its loss, which changes the log's format. For the other, the catalog could keep the last floor from before each loss, and let go of what lies under that. The fix of tools-37 stays, since without it records are deleted unreported.
- **Cost.** None.
- **Test.** test_a_node_that_was_replaced_before_a_loss_returns_quietly is expected to fail.

This is the state of 0.4.0. [Incarnations](../incarnations.md) have since ended it.
