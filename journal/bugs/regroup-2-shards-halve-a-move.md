# A final of several shards counts a moving record twice, or not at all

- **Found by** a model, testing the fixes.
- **How it showed.** On six nodes, one reading's feeder was corrected just as its window closed, while a merger stalled for 0.4 s. Of 12 first finals, two had 19 of the 20 readings. With ten moves a second and no stall, about one in several hundred was wrong. 0.5.0 has it too.
  The tests of the fix showed it in restated windows, row changes, revisions and reads as well.
- **Cause.** Each shard's merger takes in the changes up to its own snapshot of a partition. The combiner and the reader joined shards whatever their counts of changes, so a move between groups of two shards could show in only one.
- **Fix.** Each piece says which moves it has, and pieces that differ are never joined. Leaders answer the shards from the same snapshots, so they seldom differ. See [the decision](../shards-that-agree.md).
- **Cost.** 25 bytes for each piece. A read during moves may take a second round of pulls, and a revision may be skipped. Views on one shard, or grouped by columns of the primary key, are not checked.
- **Still open** until an upgrade is finalized, since the messages of 0.5.0 have no place for the check. Their `Basis::changes` depends on the rounds that a merger happened to make, so going by that would scan the table for every read after one failover. Shared snapshots make the fault rare even then.
- **Tests.** `Moves` in `window/tests/moves_test.cpp`, of which all six fail without the fix, and `views/test_moves_between_shards.py`.
