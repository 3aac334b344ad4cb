# A machine that is rolled back with its memory passes for current

This is [outside the fault model](../outside-the-fault-model.md), and the promises say so. Its test, if any, asserts that behaviour.

- **Found by** a model's review of the limits that the manual stated.
- **How it showed.** A node is given back an earlier disk and the witness of that time. It votes with a replica that missed a saved record, while the third is down,
  and the record is gone.
- **Cause.** The witness is the only thing that tells an old disk, and it is in the memory that was rolled back.
- **Fix.** None is possible within the machine. Take two histories. In one, B stands still from time t and C is cut off, so nothing more is saved. In the other, B goes on, saves a record with A while C is cut off, and is rolled back to t. When A is gone and C is back, B and C have the same bits and the
  same messages in both. Promise 3 has them elect in the first, so they do in the second. Having peers remember each other's last write fails for that reason, as C
  heard nothing. Taking a leap of the wall clock for a rollback fails too: the clock is rolled back with the rest, and is put right only later. It takes a counter
  outside the machine, such as the hypervisor's generation id.
  Two more ways were weighed. Linux tells programs of a new generation id only by an event after the machine runs again, so a node could vote first. Having every
  other node remember each node's last write helps only where one of them heard it, and three nodes have no other. What would close the gap is to await all three
  replicas for each write or each election, and the promises rule out both.
- **Cost.** None.
- **Since.** The proof assumes that a machine which stood still must keep its vote. [Giving that up](../witness-outside.md) closed most of the gap.
