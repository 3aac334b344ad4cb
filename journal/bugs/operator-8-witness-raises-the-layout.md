# operator-8: an empty node's witness raised the layout of a cluster amid its upgrade

A model tester found it, in 6 of 6 runs. A machine that had been in a finalized trial cluster joined, empty, a cluster that was half upgraded from 0.5.1. All four nodes then failed to read or write, and none could go back.

**Cause.** `Continuity` read the witness's notes with `from_stored`, which activates the layout that they name. A witness outlives its data directory. The node then passed the layout on in its messages.

**Fix.** Witnesses are read without activating anything, and written in layout 6. The same mistake was in a client's `FieldReading` and in a backup's receipts, which are mended too. See [layout 9](../layout-9.md).

**Test.** `tests/upgrade/test_layouts.py`, `test_a_machine_that_was_in_a_later_cluster_leaves_the_way_back_open`.
