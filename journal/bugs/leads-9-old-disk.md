# A disk that went back kept purged bytes

- **Found by** a model, testing 0.5.0.
- **How it showed.** A node came back with a copy of its disk. Its log had the key, and the state was `purged`.
- **Cause.** The state was remembered in the partition's log.
- **Fix.** A node repeats its purge after each start, and the listing asks every node. It also counts the rules of the table's dimensions and roll-ups.
- **Cost.** In a cluster that has purged an erasure, each start purges the node's log, which flushes its partitions.
- **Test.** test_a_disk_that_goes_back_is_purged_again.
