# A rescue cluster overwrote what the real one had published

- **Found by** a model, testing the fixes.
- **How it showed.** Given-up nodes were recovered as the guide says, to copy their records. A topic and a webhook then had an erased key's row again, and lacked a window that the real cluster had sent. In 0.5.0 the topic kept that window.
- **Cause.** The new cluster kept its publications, and sent its own windows at once, as after any accepted loss.
- **Fix.** A recovery of nodes that have stopped disables all publications, and `recover` names them. The nodes cannot tell a rescue from the choice between two histories, so that disables them too.
- **Cost.** The operator enables them again on the side that goes on.
- **A first fix** disabled them when the recovery was applied. Every node must apply that alike, so it had to wait for `--finalize`. The survivors now log an ordinary change of the publications before the plan, for which the partitions wait anyway.
- **Test.** `tests/publications/test_rescue_clusters.py`.
