# `EXPLAIN ANALYZE` counted the rows that a view hides

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Thirty statements with bounds on a value gave another customer's reading.
- **Cause.** `Scanned` counts rows after the reader's bounds and before the view's condition.
- **Fix.** Over a view whose sources the user may not read, only the rows and the time are shown.
- **Cost.** None.
- **Test.** `test_a_readers_view_neither_hides_the_systems_nor_counts_hidden_rows`. The failure was seen with the tester's script.
