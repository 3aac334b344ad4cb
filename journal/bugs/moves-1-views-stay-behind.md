# Views that fell behind stayed behind

- **Found by** a model's benchmark runs of 0.5.0 on 80 machines, and a model testing it on one.
- **How it showed.** After a slowdown of 35 s, twelve nodes scanned each record nine times for as long as they were watched, with all their cores busy.
- **Cause.** Shards that had drifted apart made leaders read everything again in turn. Refreshes starved seals, slow seals lost their own panes, and that work moved more leaders.
- **Fix.** See [catching up](../catching-up.md), which also says what is left.
- **Cost.** A set whose finals lag by 20 s has no revisions, where that was a minute. Sealed panes may wait three minutes for a shard. Nodes of a table with views shed leaders at most every three minutes.
- **Test.** `Slowdown.LeavesNoWorkBehind`, with its control, and `src/window/tests/leader_panes_test.cpp`.
- **Since.** Leaders [keep no panes](../leaders-without-panes.md), so a move has nothing read again. [The same slowdown](../bases-and-deltas-on-a-leader.md#twelve-nodes-that-lose-their-processors) now leaves each record scanned once.
