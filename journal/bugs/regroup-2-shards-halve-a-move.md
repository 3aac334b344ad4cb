# A final of several shards counts a moving record twice, or not at all

- **Found by** a model, testing the fixes.
- **How it showed.** On six nodes, one reading's feeder was corrected just as its window closed, while a merger stalled for 0.4 s. Of 12 first finals, two had 19 of the 20 readings. With ten moves a second and no stall, about one in several hundred was wrong. 0.5.0 has it too.
- **Cause.** Each shard's merger takes in the changes up to its own snapshot of a partition. The combiner joins shards whatever their counts of changes, so a move between groups of two shards can show in only one.
- **Fix.** None: it is open. The shards would have to agree on a place in each log.
- **Test.** `views/test_moves_between_shards.py`.
