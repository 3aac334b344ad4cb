# `millrace feed` and the library wrote to a table that was swapped out

- **Found by** a model, testing the clients. 0.5.0 has it too.
- **How it showed.** Two tables were swapped by renaming. A running pipe went on saving into the former one, without a word. So did a load that began afterwards, if its first address was a node that was cut off. `millrace watch` then followed the former view.
- **Cause.** Only a node's own writes compared the table's name when its epoch rose. And a command believed the first node's copy of the catalog if that had the name at all.
- **Fix.** Commands and the library make the same comparison. They look a name up in the newest copy among most of the catalog's keepers.
- **Not chosen.** A pipe could move to the table that now has the name. But its feed and its progress are in the former table, and the columns may differ.
- **Cost.** A pipe no longer outlasts a plain rename. A command asks three more nodes when it starts, and so waits twice for a catalog without a majority.
- **Tests.** `tests/recovery/test_swapped_names.py` and `test_a_feed_fails_when_its_table_is_renamed`. The tester's script for `watch` passes too.
- **A slip in the fix.** The failed pipe advised `close_feed` on the name that the table had had, which after a swap is the other table. It now gives the present name.
