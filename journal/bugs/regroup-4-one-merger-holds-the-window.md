# Row changes have one shard's half of a move

- **Found by** a model, which checked a subscriber's copy after each message. It ran three nodes, without faults.
- **How it showed.** Under `emit=changes`, a meter moved to another feeder. One window's message had the group that gained its record, and not the one that lost it. The copy counted the record twice until the next restatement, 2 s later. Release 0.5.0 does so too.
- **Cause.** Each merger keeps as much history as fits its memory, and lists row changes only for the windows that it holds. The combiner joined the lists if the shards had the same changes, so an older window got one shard's rows.
  A subscriber reads such a window instead, but only if the restatement itself has altered it. The panes may already have moves of the next one.
- **Fix.** The combiner marks every listed window that some shard does not cover as one to be read. No message has a new format.
- **Cost.** Such a window is read once more, for the earlier restatement.
- **Wrong guesses.** At first it looked like a read whose shards disagreed. But 39,000 messages under moves, erasures and stalls were right while both mergers held all their history.
  Unequal history alone did not show it either, in 4,500 moves. Both mergers must also have the same later moves, or the comparison of [regroup-2](regroup-2-shards-halve-a-move.md) catches it.
- **Test.** `LargeMoves.SoDoesAChangedWindowThatOnlyOneMergerStillHolds` in `window/tests/moves_test.cpp`, which has 79 wrong windows without the fix.
