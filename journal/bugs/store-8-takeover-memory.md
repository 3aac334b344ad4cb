# A takeover from a larger node took 2.4 times the memory

- **Found by** a model tester of storage.
- **How it showed.** A node of 256 MiB took 618 when it replaced a leader of 2 GiB that held 490 MiB of rows.
- **Cause.** A new leader, or a follower that had to flush, decoded all its entries first.
- **Fix.** The replay waits while memory is full, and flushes take what it has decoded. Before it reaches the old leader's last flush, such a flush saves all of that,
  advances the durable position, and keeps the rest of the old checkpoint, which alone says which rows are still unsaved.
- **Cost.** Such a takeover lasts as long as those flushes.
- **Test.** `test_a_takeover_from_a_larger_node`, `Takeover.FlushesAsItReplays`, `Takeover.KeepsEachRowOnceThroughCrashes`.
- **Tried afterwards.** A flush in the middle of a replay moves the checkpoint's start and keeps the rest, which might lose rows in a crash. It did not: both survivors were killed 22 times
  just after such flushes, and all 1.5M records were there once each. test_a_crash_after_a_flush_in_the_middle_of_a_replay does that once.
