# history-1 and history-2: a small dimension without a majority delays other views, and their errors

- **Found by** a model tester on commit 6ac57f47.
- **How it showed.** A read of a view that joins it was refused after 15 to 45 s, and the error named the wrong table. Views that join nothing got finals 6 to 24 s late, and their revisions were `incomplete`.
- **Cause.** A leader waited for the dimension and then gave a plain redirect, which the puller took for a long scan. The step held one of the table's two places in the read queue meanwhile. The planner had one list of missing partitions for all sets.
- **Fix.** The leader names the dimension, and says for how long it has lacked it. A reader waits for its dimensions before it queues, and gives up once the leader has searched for as long as it would. The planner keeps what is lacked by the sets' joins, and the view's result log carries it to `waiting_for`.
  The first reads are now refused after 8.9 s, and later ones after 3.8 s. The other views' finals are on time.
- **On the way.** With the name alone, the first reads took 11.5 s: the merger searched, and then the reader did. And a set that was catching up never probed, so nothing told its readers or subscribers. It now does if it joins anything.
- **Before finalizing** the name does not travel. Readers still keep out of the queue, but the refusal is as late as it was, and other views' revisions can be `incomplete`.
- **Tests.** `test_only_the_views_that_join_it_wait_and_they_name_it` in `tests/views/test_unreachable_dimension.py`, and `Decisions.OnlyTheSetsThatJoinADimensionAreCutOffWithIt` and `ASetThatIsCatchingUpFindsOutThatItsSealLacksADimension`.
