# A window that is computed in slices counts a moving record twice

- **Found by** a model, looking for the mistake of [regroup-2](regroup-2-shards-halve-a-move.md) elsewhere.
- **How it showed.** A simulated node read 100,000 groups, too many for its memory, while records were moved between them. It counted 100,001 records.
- **Cause.** Each slice of the groups was pulled from a new snapshot.
- **Fix.** The pulls of one window share an id, under which each leader keeps its snapshots until 10 s after the last. A leader that lacks them goes on if no record of the window has moved since the first answer. Otherwise the window is begun again, or fails with `57P03` if rows were given.
- **Cost.** Snapshots hold on to flushed memory meanwhile. Views that are grouped by columns of the primary key keep none.
- **Still open,** and known only from the code: the slices of a view on a view each read its source anew. Starting again after every change of the source was rejected, since such a window would never come under steady corrections.
  Nor does a leader without the snapshots notice a move in an open pane. All of it stays open until an upgrade is finalized.
- **Test.** `LargeMoves` in `window/tests/moves_test.cpp`.
