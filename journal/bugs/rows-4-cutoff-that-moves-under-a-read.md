# A read of a view of rows could lack a predecessor at the cutoff

- **Found by** a second reading of [the fix for cut windows](rows-1-record-in-the-cut-second.md), before any release had it. Under a retention of 8 s, one of 9,490 reads showed a row without its `PREVIOUS` record.
- **Cause.** That fix bound such views to the table under a retention too. The query takes the first whole window from its node's copy of the clock, and then scans. A partition that hears of the next cutoff between the two hides records that the query counts on. A `TUMBLE` could be shown in part in the same way.
- **Fix.** While the table has a retention, a view with `PREVIOUS` or windows of its own is read by windows again. Those reads check the cutoff that each partition answers with. A view by the second needs no other record, and is still read from the table.
- **Second fix.** That choice goes by the table's present retention, so the cutoff could still move under a scan just as a retention was first set, or lifted. Such a scan now asks the table's clock before it gives any batch, and at its end. It fails with `57P03` if the cutoff has passed its first window. The clock has every cutoff before any partition does, so none is missed.
- **Rejected.** Always reading those views by windows. A count of 500,000 records over 28 hours took 38 s against 0.02 s with `PREVIOUS`, and 2.2 s against 0.01 s with a `TUMBLE` of a minute. These are two runs on a busy host, against the view's query on the table. Reads under a retention go that way.
- **Also found.** `EXPLAIN` of a view with `PREVIOUS` showed a filter on a date in 144170 BC, which stood in for the view's start.
- **Test.** `test_both_kinds_of_read_agree_where_retention_has_stopped` checks which way each view is read. `test_a_scan_for_a_view_fails_if_a_new_retention_overtakes_it` moves the cutoff under an open cursor.
