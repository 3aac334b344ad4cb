# Many erasures without a VACUUM stopped all writes

- **Found by** a model, testing plain use.
- **How it showed.** With 128 MiB and 32 partitions, `erase` hung after 170,000 keys, and no table took a write. `VACUUM` hung too, also after a restart. 0.5.0 stopped after 490,000 keys.
- **Cause.** Erasure rules count as the memory of unflushed rows, but only a sweep frees them. A partition swept by itself only at 8,192 rules, however many partitions the node had. A sweep's entry then waited for that memory, and so did an erasure that held the eraser's turn.
- **Fix.** A sweep is also due when a tree's rules exceed an equal share of half the least memory that trees are left. A leader looks at that with each erasure and each reading of the clock, so a cluster that has stopped frees itself. The eraser's entries no longer wait for memory in the leader. The commands that add rules or tombstones wait for it before they begin, and without the turn.
- **Other options.** A sweep whenever memory is short would follow every erasure on a busy node. Letting only the sweep's entry pass would leave it behind the waiting erasure. The count of trees is read from the gauge `lsm_trees`; a method of the scheduler would be neater, but most of the program includes its header, and the release was near.
- **Tests.** `cluster_sim/tests/many_erasures_test.cpp`; both fail without the fix. The first passed at first, since a rule is counted only with its tree's next write or flush. The case that showed it now erases all 600,000 keys. A cluster of 0.5.0 that had stopped took writes after its upgrade, before any `VACUUM`.
- **Cost.** Small nodes with many partitions sweep more often: with 256 MiB and 200 trees, at 33 KB of rules in a tree. A command that has begun goes on when memory fills. The share is the leader's, so a follower with far less memory than its leaders may still need a `VACUUM`.
