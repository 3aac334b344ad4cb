# A filtered subscription never heard of a row that stopped passing

- **How it showed.** A client of `subscribe(..., emit => 'changes') WHERE kw > 100` kept a row that had fallen to 5. The manual only warned of it. Even a condition on a key dropped the one row that tells of an emptied window, a failed one or a `changed` period, and so did an inner join.
- **Cause.** The query filtered the messages' rows, as if they were a table's.
- **Fix.** Conditions on the view's columns go to the subscription's own filter, also through subqueries, `WITH` and joins. Any other condition on an aggregate is refused, unless windows come whole. Where the query still drops rows, a message that can take rows back runs through it alone, and gives a notice if none is left.
- **What else was weighed.** Refusing every inner join would have ended a documented feature. Adding the notice to every such message needs no second run, but would put a NULL row after each final of `emit => 'all'`. Sending every empty final, as HTTP does, would end `WHERE kw > 100 LIMIT 1` at the first quiet window.
- **Cost.** A join's small side is read again for each restated window, and for each final that had revisions.
- **Test.** `views/test_sql_subscription_filters.py`.

The first fix stopped at any `LIMIT`, `OFFSET` or `DISTINCT`, so a condition behind one still hid such a row. `LIMIT ALL` and `OFFSET 0` are now ignored, and a condition on an aggregate behind `DISTINCT` or another `OFFSET` is refused.

That still left a condition behind a `LIMIT` that ends, and one on a key behind any of them, which dropped the row that tells of an emptied window. Under `all` and `changes`, every condition or inner join
on the view's columns is now refused there, unless an aggregate, a sort or a window function has made a table of the messages. Moving the condition ahead of the `LIMIT` would change which rows it counts.
