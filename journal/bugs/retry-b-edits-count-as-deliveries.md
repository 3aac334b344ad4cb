# retry-b-1 to retry-b-3: an `UPDATE` or `DELETE` counts as a delivery

These were listed as edits-deliver and edits-hold. A model tester found them while trying [the change that made edits writes](../writes-are-known-first.md), which caused all three.

- While all feeds are silent, a `DELETE` each second, even of no row, runs their `feed_timeout` down. The first feed that returns closes the window, whose final names the other. Under `allowed_lateness = '0'` that one's backlog is refused as late.
- The same job switches `idle_advance` off.
- An open transaction that has deleted only history stops live finals, and so does a slow `DELETE` whose condition on the time is under a cast.

**Cause,** by reading. `begin_edits` begins an ordinary unnamed request, whose reports say `opens` and `active`, so `Watermark::hear_of_progress` notes a delivery. An edit also gives its transaction no typical time, so it is never judged a load of history.

**Fix.** An edit's request, and a transaction's own, have the purpose `kHold`. They hold the watermark and are named, and their reports say neither `opens` nor `active`. The clock needed no change, so this also works before an upgrade is finalized.

A transaction that has written no row is judged by the latest record that its edits have found, or by the end of an edit's condition while that has found none. Its first `INSERT` or `COPY` takes over from that.
Adding the edited rows to the median was rejected: a transaction that deletes a million old rows and inserts twenty live ones would then be passed.

A condition such as `ts::date < '2020-01-01'` is turned into a time by a binary search over the condition itself, once `witnesses_of_steadiness` has shown that it only rounds or shifts the time. Two hours are added for clocks that are set back.
An edit whose condition says nothing of the time, or compares it with a subquery, may change any row. So it rightly holds the watermark while it reads.

**Tests.** `test_edits_do_not_keep_a_table_from_being_idle` and the next in `tests/ingest/test_watermark_holds.py`, and `test_a_transaction_that_has_edited_only_history_holds_nothing_until_it_goes_on` and the next in `tests/ingest/test_running_writes.py`. All fail without the fix.
