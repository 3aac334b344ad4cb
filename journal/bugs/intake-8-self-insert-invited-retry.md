# An `INSERT` from its own table said that it was safe to repeat

- **Found by** a model, testing 0.5.0.
- **How it showed.** After a crash and a retry the table had 2.4 to 2.6 million records, not 2.
- **Cause.** Only `UPDATE`, `DELETE` and upserts could mark themselves as unsafe to repeat.
- **Fix.** So does an `INSERT ... SELECT` into a table that its transaction has read. See [truthful errors](../truthful-errors.md).
- **Cost.** None.
- **Test.** `test_a_copy_within_a_table_that_stops_half_way_invites_no_retry`, seen to fail on 0.5.0.
- **The tester's script** kills one node of three, and can miss its trigger: in ten tries each, on 0.5.0 and on 68153696, the statement succeeded and left exactly 2 million records.
  With two nodes killed it failed at the first try. 0.5.0 then said `57P03`, and the retry left 2,314,800 records, while 68153696 said `40003`.
