# A topic got the same removal twice

- **Found by** the simulation, in seed 104095 on `a52d10f2`.
- **How it showed.** A topic got the tombstone of an erased row at 53.6 s, and again at 57.2 s.
- **Cause.** The commit's answer was lost, so the sender began again and read the topic back. Its first fetch had the row. Compaction then removed both the row and its tombstone, before the fetch that would have had the tombstone. So the sender believed that the topic still had the row. Had the same row come back, it would not have been sent.
- **Who was exposed.** Kafka keeps a tombstone for `delete.retention.ms`, a day by default, and the simulated one for no time. Only a topic whose setting is shorter than a reading could show it.
- **Fix.** The sender learns that setting with `cleanup.policy`. A reading that took as long is repeated over the same offsets, until two in a row get the same keys. Messages only ever go, so that ends, and a row whose tombstone was missed is absent from the next reading. If the setting is unknown, as for a publication of 0.5.1 that states no mode, every reading is repeated. A log has no tombstones, and is read once.
- **Rejected.** Letting the simulated Kafka keep its tombstones would have hidden the fault. Reading twice in all cases doubles the cost for topics that cannot need it. Refusing a short setting would stop publications that work.
- **Wrong guess.** The `restore_disk` fault in between had no part in it. A trace of fetches and compactions showed that.
- **Test.** `TopicSink.DoesNotBelieveInARowWhoseTombstoneWasCompactedDuringTheReading`. The second reading shifts the seed's schedule, so the seed proves nothing. `simulate.py` no longer has a list of seeds that are expected to fail, since any change can shift one.
