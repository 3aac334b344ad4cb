# Zero bytes misordered `min_by` and `max_by`

- **Found by** comparing 54 views with PostgreSQL, over values of `bytea` that begin with one another. No release had it.
- **How it showed.** Of `\xff` and `\xff00`, `min_by(x, key)` took the lesser `x` at a tie, and `max_by` could take the row with the lesser key. The answer could depend on how the rows were batched. `first` and `last` order by the table's key in the same way.
- **Cause.** These aggregates compare rows by one string, in which each value ends with a zero byte. Text has none inside, but a `bytea` may.
- **Fix.** In a `bytea` the bytes 0 and 1 are escaped in a way that keeps their order. Text is written as before, since saved panes hold such strings. A search found no other code that ends or pads a value with zeros without keeping its length.
- **Test.** `test_rows_are_picked_in_the_order_of_bytes_that_may_be_zero`.
