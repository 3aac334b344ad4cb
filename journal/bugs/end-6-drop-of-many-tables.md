# One `DROP` of very many tables stops every node for seconds

- **Found by** a model tester of the fix of [core-74](core-74-drop-table-freezes-nodes.md).
- **How it showed.** With syncs of 20 ms, 100 tables took 7 s, and 20 before that fix.
- **Cause.** Each table still takes about three syncs on the event loop.
- **Fix.** None was tried.
- **Cost.** None.
- **Test.** `test_a_drop_stops_other_tables_for_a_few_syncs_only` counts the syncs on the loop: 120 in 0.4.0 for 40 tables, and 2 now.
- **Since.** It is mended, and its test passes: see [tombstones](../tombstones.md).
