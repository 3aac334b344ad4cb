# A window that is computed in slices counts a moving record twice

- **Found by** a model, looking for the mistake of [regroup-2](regroup-2-shards-halve-a-move.md) elsewhere.
- **How it showed.** A simulated node read 100,000 groups, too many for its memory, while records were moved between them. It counted 100,001 records.
- **Cause.** Each slice of the groups was pulled from a new snapshot.
- **Fix.** The pulls of one window share an id, under which each leader keeps its snapshots until 10 s after the last. A leader that lacks them goes on if no record of the window has moved since the first answer. Otherwise the window is begun again, or fails with `57P03` if rows were given.
- **Cost.** Snapshots hold on to flushed memory meanwhile. Views that are grouped by columns of the primary key keep none.
- **Still open.** The slices of a view on a view each read its source anew. Starting again after every change of the source was rejected, since such a window would never come under steady corrections.
  Nor does a leader without the snapshots notice a move in an open pane. All of it stays open until an upgrade is finalized.
- **What is left to try.** [A patch](../patches/sliced-sources.patch) passes both tests of those cases, but came too late to be tried on real nodes. It compares a digest of each slice's source rows, and after a difference keeps the rows on disk for all slices. Always keeping them would fill the disk for sources that never change. Its leader without snapshots refuses an open window that has ever been corrected.
- **Tests.** `LargeMoves` in `window/tests/moves_test.cpp`, whose test of a new leader is expected to fail. So is `cluster_sim/tests/sliced_windows_test.cpp`, in which 14 of 40 moving records were missing and others came up to four times.
