# A Kafka backlog over a slow link was fetched again and again

- **Found by** a model tester of the clients and connectors.
- **How it showed.** At 30 Mbit/s, 654 MiB were fetched to save 8% of 155 MiB.
- **Cause.** The second reading, which the fix of clients-2 had added, gave up after 3 s without a message, and one fetch could be 32 MiB. The reader then
  dropped all that it had.
- **Fix.** Fetches are smaller (drivers-11), and a reader doubles its patience each time that it runs out, up to 48 s. A look at partitions that have not
  moved keeps the 3 s, or one dead broker would slow all the others.
  Partitions that wait their turn are not looked at, and a second reading takes 256 KiB of a partition at a time; 128 KiB was slower.
- **Second fix.** A second reading still fetched past what it checked. The tester's case saved 85% in the 110 s that it
  allows, having fetched 342 MiB. [Beacons](../kafka-clients.md#beacons) now spare a backlog that reading: `test_a_backlog_is_not_fetched_twice`.
- **Tried in vain.** Letting the second reading fetch only when its queue is empty (`queued.min.messages=1`). The test's backlog of 12.2 MB then took 27.2 MB against 26.6, and 26 s against 3.
  A fetch has no end offset, so the last one of each check overshoots in any case.
- **Cost.** After that, a broker that dies is noticed later.
- **Test.** `test_a_slow_broker_is_read`.
