# Under `emit => 'final'`, a condition behind `LIMIT` hid a correction

- **Found by** a model tester that had not written the code.
- **How it showed.** A correction took a window's last alarms away, and a client behind `DISTINCT`, `OFFSET` or `LIMIT` got no row.
- **Cause.** Notices are made only before such operators. The refusal for that reason spared `final`, whose windows can come again too.
- **Fix.** It is refused under every `emit`, unless the rows become a table: in a subquery, an `INSERT`, or when they are sorted, aggregated or joined with records.
- **Test.** `test_behind_these_a_condition_on_the_rows_is_refused`. It had asserted that `final` is accepted.
