# A waiting subscription held its user's place under `max_queries`

- **Found by** a model tester who had not written the code.
- **How it showed.** With `max_queries = 1`, a subscription with a dimension and a `LIMIT` made the user's other queries wait for as long as its view was quiet. So did any query that joined a limited subscription with a table.
- **Cause.** A query that ends and scans anything counts as a query, and kept its place until it ended. The lookup in the dimension counted as a scan.
- **Fix.** A subscription's dimensions do not make it count. A query that does count gives up its place while it waits for its subscription, and queues for one when events come, as a cursor does between fetches.
- **Tests.** `test_a_subscription_holds_no_place_while_it_waits`.
