# An erasure took the price of the reading at exactly `before`

- **Found by** a model, testing real nodes.
- **How it showed.** Under `closed => 'right'` that reading stayed, joined no row, and left the bill without a warning.
- **Cause.** The colocated row starts again at `before`, and such a join needs one from earlier. Starting it a microsecond earlier would put it under the erasure's own rule.
- **Fix.** The call is refused if a materialized view has such a join and the key has such a record. The error gives the time that erases the record too.
- **Left.** Nothing tells the call of a plain view or a query with such a join, or of a record that comes later.
- **Test.** `test_an_erasure_ends_the_bills_through_its_time_and_spares_the_later_ones`. The simulation accepts that refusal only where its model has such a view and record.
  `test_a_reading_that_an_erasure_spares_is_still_billed_by_a_query` shows what is left, as a known issue.
