# Query plans

## One source, then a line of operators

A plan is not a tree. A join holds one side in memory, so that side is a separate plan that runs first, and the join
is then just one more operator on the other side. That made three things small:

- What runs on the partitions' leaders is a prefix of the line. It is sent as a plain value, joined rows included.
- Optimizing looks at one line at a time, just before it runs. By then scalar subqueries and outer values are
  constants, so `ts > (SELECT max(ts) ...)` prunes like a literal, with no second mechanism.
- The same stages run on leaders and on the coordinator.

The price is that two large tables cannot be joined, and that a grouping without the hash key is merged on one node.
Both fail at the memory limit instead of being shuffled.

Stages are pulled, not pushed. A pushed batch can fan out without limit in a join or `HOP`, inside one call that no
cancellation and no final could interrupt. For the same reason a sort works in runs of 131,072 rows.

## Each partition once

A node's pages are held back until it has answered for all its partitions, and dropped if it fails. Resuming a
partition on another replica would need the same order of rows there, and replicas flush and merge at different times.
So a result too large to hold (64 MiB) flows early, and losing its node then fails the query. Splitting scans by time
into pieces that are each held back would close that gap; it is not built.

## Comparing with PostgreSQL

The generator writes only queries with one right answer: doubles are quarters so that PostgreSQL's sums are exact,
every `LIMIT` follows a total order, and a query has at most one window function that numbers rows.

Its first run showed differences only for views, and they were the test's mistake: a provisional window is not
published until event time is within a slide of its end. Next, about 1 query in 800 overflowed in only one of the
systems. A template lacked brackets and multiplied extremes, and the systems evaluate different unneeded values, as SQL
allows. With that mended, seeds 1000 to 1259 and 2000 to 2259 gave 231,394 comparisons and no difference (26,000 of them
read views). In 36% both results were empty, which shows less.

Tables of 150 rows never reach the paths for runs and many batches, so every tenth seed adds 24,000 rows.

Garbling the scripts' statements token by token found no crash in the binder. Under the sanitizers it found integer
division converting a NaN, for a row whose divisor was NULL.
