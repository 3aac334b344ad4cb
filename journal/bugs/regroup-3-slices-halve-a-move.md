# A window that is computed in slices counts a moving record twice

- **Found by** a model, looking for the mistake of [regroup-2](regroup-2-shards-halve-a-move.md) elsewhere.
- **How it showed.** A simulated node read 100,000 groups, too many for its memory, while records were moved between them. It counted 100,001 records.
- **Cause.** Each slice of the groups was pulled from a new snapshot.
- **Fix.** The pulls of one window share an id, under which each leader keeps its snapshots until 10 s after the last. A leader that lacks them goes on if no record of the window has moved since the first answer. Otherwise the window is begun again, or fails with `57P03` if rows were given.
- **Cost.** Snapshots hold on to flushed memory meanwhile. Views that are grouped by columns of the primary key keep none.
- **Views on views.** Their slices each read the source anew. Starting again after every change of the source was rejected, since such a window would never come under steady corrections. Always keeping the source's rows on disk would fill it for sources that never change.
  So each slice makes a digest of its source rows. After a difference, the rows are read once and kept on disk for all slices.
  On three nodes of 160 MiB, with 500,000 groups and 40 records moved ten times a second, 12 of 12 reads were wrong before, and none of 12 after. They took about as long.
  The first version made no digest for a view that is grouped by the primary key. A tester showed that a top under it moves rows between such groups too.
- **Open windows.** Moves in an open pane are not counted, so a leader without the snapshots refuses an open window that has ever been corrected.
- **Still open.** Leaders keep no snapshots until an upgrade is finalized. The README lists that with regroup-2.
- **Tests.** `LargeMoves` in `window/tests/moves_test.cpp`, and `cluster_sim/tests/sliced_windows_test.cpp`, in which 14 of 40 moving records were missing and others came up to four times.
