# After a failover, Kafka publications take a node past its memory (open)

- **Found by** a model, testing the fixes for 0.5.1.
- **How it shows.** 100 publications send 8 windows of 10,000 rows from three nodes of 256 MiB. One node is killed, and a late record comes for each window. A survivor reaches between 343 and 460 MiB, against 170 without the kill.
- **Cause.** From reading, not from a profile: all the publications that moved read their topics back at once, and their queues and fetches are neither charged nor limited in number.
- **Fix.** None, so it is open.
- **Test.** None, since it takes too long to fill the topics. The smallest case that showed it moved 25 publications to a node of 128 MiB, and took 58 s. With half the rows it did not show, nor did 100 publications of fewer and wider rows at 256 MiB.
