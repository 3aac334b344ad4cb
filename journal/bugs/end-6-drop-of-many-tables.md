# One `DROP` of very many tables stops every node for seconds

- **Found by** a model tester of the fix of [core-74](core-74-drop-table-freezes-nodes.md).
- **How it showed.** With syncs of 20 ms, 100 tables took 7 s, and 20 before that fix.
- **Cause.** Each table still takes about three syncs on the event loop.
- **Fix.** None was tried.
- **Cost.** None.
- **Test.** `test_dropping_many_tables_on_slow_disks_stops_no_other`, an expected failure.
- **Since.** It is mended, and its test passes: see [tombstones](../tombstones.md).
