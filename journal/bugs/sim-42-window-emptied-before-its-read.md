# A subscriber kept a row that was removed while its window was being read

- **Found by** the simulation, in seed 1621 on `4ba975b4`.
- **How it showed.** A topic and a webhook kept the only row of a window after its record was erased. Any subscriber with `emit=changes` could have.
- **Cause.** Restatement 3 added a late record, and restatement 4 erased it. The publication already had the record, from a read for restatement 2. It read the window again for restatement 3, when the erasure had taken effect, so the window was empty. A read gives empty windows only where its own restatement removes records, so nothing was sent. The mergers had listed the removal under restatement 3, whose rows the read replaced, and had nothing to add for restatement 4.
- **Fix.** The follower remembers the windows that a read has passed over. If a later restatement may remove records from one, and the subscriber is not known to have it empty, it is read again and sent even if empty.
- **Rejected.** Sending every empty window of every read would give a sparse view thousands of needless messages. Going by all the removals that the node has heard of is not enough, since a read can have one that has no number yet.
- **Test.** Seed 1621 keeps its schedule up to restatement 4, which now removes the row. There is no unit test: two that swept the moment of a deletion passed without the fix, and were dropped.
