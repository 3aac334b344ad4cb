# Leaving a node whose flushes hung took longer than a statement waits

- **Found by** test_hanging_flushes_on_one_node_stop_no_writes, which failed once on a busy machine.
- **How it showed.** An `INSERT` failed with "rows are unacknowledged". That looked like its 15 s timeout, but a batch of rows is given up after 8 s.
- **Cause.** Four delays added up. Metrics that were sampled every second showed the first, the slow reads and the second handover. The others' mechanisms come from reading the code.

  | delay | fix |
  |---|---|
  | A small node is full a second after its first flush starts, and the hang counted only after 5 to 5.5 s | It counts after 2 s if no flush of the node has moved |
  | The new leader read its log on the two threads of flushes, which have a low priority and wait for syncs. A takeover took up to 5 s | Those reads use the foreground workers |
  | The balancer could choose the third replica just as the node handed over to the second, so the group was taken over twice | It prefers the second |
  | Requests stayed in the old leader's queue for up to 1 s, or 20 s if the node was full without being stuck | They are answered when it stops leading a partition of their table |

- **Also mended.** With its flush threads hung, a leader could not read its log for a follower that lagged, and so could not have handed over to it. And a hung flush that was abandoned made the node count as sound again.
- **Wrong guesses.** Leadership never returned to the hung node in any trace, and pacing did not keep it from filling.
- **Measured** with twelve copies of the test at once on four cores, half of them old and half new.

  | | failed | slowest statement of a run |
  |---|--:|---|
  | Before | 4 of 48 | 2.5 to 10.3 s |
  | The first and last fixes alone | 0 of 24 | Up to 7.7 s |
  | All four | 0 of 24 | 2.1 to 4.7 s |

  In one earlier round of fourteen old copies nine failed, seven of them when every process stood still for 15 s, probably for the shared disk. No fix covers that.
- **Tests.** `Stuck` in `tree_test.cpp`, and `RequestsLeaveAFullNodeAsSoonAsTheirTableHasAnotherLeader`.
