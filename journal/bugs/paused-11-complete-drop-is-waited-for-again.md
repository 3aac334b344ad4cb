# `DROP ... IF EXISTS` of a name whose drop is complete can end in `57P03`

- **Found by** a model tester of the fix of [core-40](core-40-repeated-drop-does-not-wait.md), which brought it.
- **How it showed.** With two nodes down, the statement failed after 8 s on a node that had been down at the drop, and on any but the one where a repeat had completed the drop.
- **Cause.** Those nodes remember the removal for an hour, and get no word that it is complete. So they ask the dropped table's replicas. One that caught up on several drops at once asks for all.
- **Fix.** It needs unfinished drops to be stored in the catalog, as does the rest of core-40, whose file describes an attempt that was not finished. Undoing that change would lose records again.
- **Test.** `test_a_drop_that_a_node_has_missed_is_not_waited_for_again` is expected to fail.
- **Since.** It is mended, and its test passes: see [tombstones](../tombstones.md).
