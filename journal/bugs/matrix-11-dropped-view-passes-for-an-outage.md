# A read of a dropped view said that a partition had no majority

- **Found by** a model tester who had not written the code. A cursor was open on the only view that joined a dimension. A query with `AS_OF` on a dropped colocated dimension did the same.
- **Cause.** Leaders stop supplying such a dimension, and a read took them for leaders that had yet to hear of it.
- **Fix.** A view's reader checks that its dimensions are still joined, and a query checks that its own still exist before it blames a partition. Both give `42P01`.
- **Test.** `ValidityTest.AReadSaysWhatWasDroppedAndNotThatAPartitionIsDown`.
