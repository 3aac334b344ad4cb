# Revisions starved while a small dimension's past kept changing

- **Found by** `SmallDimensions.NoRevisionCountsACorrectedRecordTwice`, once [leaders kept no panes](../leaders-without-panes.md). No release had it.
- **How it showed.** With a price changed twice a second, a view with `revise_every = '1 second'` had 6 revisions in 52 s.
- **Cause.** A refresh now carries the deltas, so it was itself the round that found the sealed panes stale. They were read again in a round without a tail, and were stale again by the next refresh.
- **What failed.** Reading them with every other tail gave 10 revisions. The two shards probably did so at different moments, and their pieces could not be joined.
- **Fix.** After two refreshes in a row that find stale panes, the next four read those stretches again from the snapshots of their tail. That gave 22 revisions. It is done only if the last rereading took under a second, so a large set still goes without revisions meanwhile.
- **Test.** The one above, unchanged.
