# Cursors and subscribe() escaped a user's limits

**Found by** a tester who had not written the code, before any release had limits.

**How it showed.** Under a `max_statement_time` of 1 s, a query that gave a few rows in each batch ran until it was cancelled, if it named `subscribe()` anywhere, even in an unused `WITH`.
Any query did so through a cursor, as drivers use for large results. And one that named `subscribe()` and read no stream table held no place under `max_queries`.

**Cause.** The clock started anew at each batch of such a query, and at each `FETCH` of a cursor.

**Fix.** `Rowset` adds up the time that it has worked, and only a subscription's delivery starts that count anew. The time between fetches does not count, so a slow reader of a cheap query is not ended.
A query that ends holds a place if it reads a stream table, a view, a series or a recursion.

**Tests.** `test_the_time_limit_holds_for_all_batches_and_fetches_together` and `test_a_query_that_names_a_subscription_holds_a_place`.
