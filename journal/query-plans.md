# Query plans

## One source, then a line of operators

A plan is not a tree. A join indexes one side, so that side is a separate plan that runs first, and the join
is then just one more operator on the other side. That made three things small:

- What runs on the partitions' leaders is a prefix of the line. It is sent as a plain value, joined rows included.
- Optimizing looks at one line at a time, just before it runs. By then scalar subqueries and outer values are
  constants, so `ts > (SELECT max(ts) ...)` prunes like a literal, with no second mechanism.
- The same stages run on leaders and on the coordinator.

There are no statistics, so choices that depend on size are made while the query runs. A join's right side is read until it
passes 16 MiB. If it ends before, it is sent to the leaders. If not, and the join is on the hash keys, the rows so far are thrown
away, and each leader asks for the matching partition just as a coordinator would. That also serves a second table, whose
partition may be led elsewhere, and needs no failover logic of its own.

Stages are pulled, not pushed. A pushed batch can fan out without limit in a join or `HOP`, inside one call that no
cancellation and no final could interrupt. For the same reason a sort works in runs of 131,072 rows.

## Each record once

At first a node's pages were held until it had answered for all its partitions, up to 64 MiB. Beyond that they flowed, and losing
the node failed the query. The options were:

| | why not |
|---|---|
| Skip as many rows on the new leader | Replicas hold their rows in different files and orders |
| Pass rows on at once, keep a copy, and subtract it from the second reading | As much disk as holding them back, and wrong for anything but filters, since new records change groups |
| Hold back whole partitions | At a week of records, the first row would wait for a billion others |
| Cut at fixed times | A file is sorted by key, so each cut inside it means decoding it once more |

So a lane reads a partition from newest to oldest, and cuts where no file straddles the time. "Everything from then on" means the
same on every replica, and costs no second reading. It cuts only once a page has filled, so a small result is still one reply. The
limit is that a piece is at least one file's worth, which may have to wait on the coordinator's disk.

## Shuffles

Pushing partial groups straight to the nodes that merge them would make any failure restart everything, and would cost small
groupings a message between every two nodes. Instead a leader answers as before if its result is small. If not, it divides the
result by key and keeps it, and the other nodes fetch their shards. A lost gatherer costs one shard, and a lost leader its partitions.

CPU seconds on the coordinator, and on all three nodes, for 20 million records with `--memory 1GiB`; two runs each, alternately, on
a busy machine. The funnel is the same code with `may_shuffle()` made false, so it spills.

| query | funnel | shuffle |
|---|---|---|
| 20 million groups | 11.9-13.6 of 14.7-16.4 | 5.8-5.9 of 16.7-16.9 |
| `count(DISTINCT ...)`, 2.8 million values | 0.8-1.0 of 1.2-1.5 | 0.4-0.7 of 1.2-1.9 |
| `rank()` by feeder | 3.1 of 3.3 | 1.0-1.3 of 3.0-4.1 |

The distinct values in an aggregate's state could be neither shuffled nor spilled, so `count(DISTINCT x)` is planned as a grouping by `x`.

## Spilling

Groups, `DISTINCT` and joins share one mechanism: divide the input into 16 parts by hash, and run the same stage over each. The
hash is salted by depth. The one that chooses partitions would have put all of a partition's keys into one part.

Runs in memory used to be merged through a heap of rows, and a first external sort was built on top of that (c798926). Sorting 20
million rows by two keys took 11.6 s of CPU, over half of it in comparing values. Merging by sorting the runs' next rows together took
2.7 s, and now serves memory and disk alike.

With eight such queries at once, the coordinator's event loop never ran for more than 12 ms at a stretch (sampled at 4 kHz).
Beside `bench grid` at 100,000 records a second (3 nodes, `--memory 1GiB`, a shared machine, one run), eight were switched on and off
every 15 s. The median of each second's p99 acknowledgement went from 36 to 46 ms, the slowest final from 0.16 to 0.31 s, and the
largest node from 440 to 791 MiB. An earlier run, at a load average of 200, had 166 and 258 ms, and 0.7 and 1.8 s.

## Subqueries that fail

Subqueries are joins that run before the expression around them, so `CASE WHEN n <> 0 THEN (SELECT 10 / n) END` divided by zero. And an
aggregate that was grouped once for all keys failed on a bad value under a key that no outer row had.

| option | why not |
|---|---|
| Run once only what cannot fail | Nearly all arithmetic can, so `sum(a * b)` would scan the inner table for each outer value |
| First keep the inner rows whose keys occur | Reads the outer side twice, or holds it |
| Carry each error as a column | Runs guarded subqueries for rows that skip them, and needs an error for each group of an aggregate |

Instead each join has a guard, built from the `CASE`, `COALESCE`, `AND` and `OR` around it, and a correlated subquery runs only for rows that
meet it. A join that can run once tries that. If a value makes it fail (classes 21 and 22), the same plan runs on demand, where the error
recurs only if a row needs it. A scalar that fails becomes an expression that fails, like `1 / 0`. Good data pays nothing, except that such a
join is not done inside partitions if its right side can fail, since by then rows would have been sent. The terms of a `WHERE` get no guard: pushing
down already orders them, and a guard that named an outer column would stop the enclosing subquery from running once.

## The parser

Our assumptions about libpg_query 15-4.0.0, checked against its source, its changelog and the library's symbols:

| assumption | finding |
|---|---|
| Any thread may parse | True: its memory contexts and error stack are thread-local, and the code that redirects stderr is not compiled in |
| A call frees what it used | True: each has a memory context of its own, and results are freed by the caller |
| It does not guard its stack | True until version 18.1, so the depth is bounded from the tokens first. That bound had a gap: a keyword after a dot is a name, and 30,000 times `+ t.or` stopped the node |
| Comments may stand anywhere | Not between keywords such as `NOT IN`, so they are blanked first |

## Comparing with PostgreSQL

The generator writes only queries with one right answer: doubles are quarters so that PostgreSQL's sums are exact,
every `LIMIT` follows a total order, and a query has at most one window function that numbers rows.

Its first run showed differences only for views, and they were the test's mistake: a provisional window is not
published until event time is within a slide of its end. Next, about 1 query in 800 overflowed in only one of the
systems. A template lacked brackets and multiplied extremes, and the systems evaluate different unneeded values, as SQL
allows. With that mended, 231,394 comparisons showed no difference, but in 36% both results were empty.

Now a query is drawn again, 19 times in 20, if PostgreSQL's answer has nothing but NULLs and zeros. Three queries in four run with a `work_mem`
of 1 or 16 kB, which takes small tables down the paths of large ones. Seeds 5000 to 5259 and 7000 to 7233 gave 219,644
comparisons and no difference (24,700 of them read views). 3% were blank. They made 26,395 shuffles and 12,297 joins inside a partition.

Tables of 150 rows never reach the paths for runs and many batches, so every tenth seed adds 24,000 rows.

Garbling the scripts' statements token by token found no crash in the binder. Under the sanitizers it found integer
division converting a NaN, for a row whose divisor was NULL.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Dividing the work

- Leaders filter, join, aggregate and keep the top rows. Groups, `DISTINCT [ON]` and window functions whose keys include
  the hash key are finished there, one partition or range of keys at a time.
- A scan takes one of a leader's cores for each 12 ms of work, even if it has one partition. If they are too few or busy, followers that lead
  little of the table help, from their own copies of the files. The leader names the files, so the answer is just as fresh.
  It reads itself what a follower lacks or does not finish, and files with corrections that no merge has applied yet.
  A query that gathers by key is divided within a partition only if the hash key includes the primary key's first column, apart from the time.
- A table's other groups, `DISTINCT` and window partitions are shuffled among the nodes once they take more than about
  32 MiB. The node that the client talks to does the rest: final sorts, set operations, and further groupings.
- A join indexes one side: the one that is not a stream table or view, or else the right one. Up to 16 MiB of it is sent
  to the leaders. A larger join runs inside each partition if it is on the hash keys of two tables with equally many
  partitions (or of one table) and is no right or full join. Any other runs on the client's node.
- A lane's partial aggregate has a table that fits the core's cache. It is emptied when full, unless the same keys keep coming, and rows pass it by
  if it saves little. The merging aggregate divides many groups among 32 such tables.
- `EXISTS` and aggregate subqueries that are correlated only by equality run once. Any other with an equality, `LATERAL` too, runs as a join
  with up to 262,144 outer values at a time. If that run fails, each value has its own, so an error counts only if an outer row needs that row.
  So it is without an equality, and where an outer value stands in a window function, a percentile's fraction or a `LIMIT`.
- If a node is lost, its work is done again elsewhere and each record counts once, however many rows the client has had.
  For that, rows flow in pieces, each held back until it is whole. A piece is a leader's records over periods
  that no file straddles, or whole partitions if the query gathers by key.
