# Receivers kept erased rows that a new filter leaves out

- **Found by** a model, testing 0.5.0, and another as wires-9.
- **How it showed.** After `CREATE OR REPLACE` with a stricter `WHERE`, a webhook kept an erased meter in one window of five.
- **Cause.** The mergers say which rows differ under the new query. Where none did, nothing was sent, though the receiver had the old query's rows.
- **Fix.** The sender knows through which end it is unsure of the subscriber's rows. A change there is always read, and comes whole even if it is empty.
- **Cost.** Changes of windows from before a replacement are read from the mergers or the table.
- **Test.** `test_an_erasure_takes_rows_that_a_new_filter_leaves_out`.
