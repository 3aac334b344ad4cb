# A read failed with 53200 because other work held the memory for a moment

- **Found by** CI, in `test_workers_that_divide_a_scan_do_not_count_on_the_same_room`.
- **How it showed.** "a window of view "v" has too many groups for the node's memory", for a window that the next read computed. It took a catching-up merger on the reader's node, or several such reads at once.
- **Cause.** A charge is excessive if it has over half of the views' room, and also if the room is overdrawn and it is among the larger ones. A recomputation took both for proof that its slice was too large. It went through 4, 16 and 64 slices within two seconds, and gave up.
- **Fix.** At 64 slices, a refusal ends the read only if the slice wanted over half of the room, or that half was free. Otherwise the read gives up its memory, pauses, and tries that slice again.
  It stops after 30 s without progress, since a merger's panes may stay for good. Waiting with the memory in hand would let two readers block each other.
- **What is left.** A leader's refusal does not say why, so a shortage on another node alone still ends a read at 64 slices. That takes one worker's part of a slice to exceed a sixteenth of that node's room. Nor does a read wait that must hold a whole paged window, as for a top N.
- **Test.** `test_reads_that_each_fit_wait_for_each_other`, seen to fail.
