# Months, a top N, filters and replacing a view

Tried as a utility would, with real meter data, Millrace took the load and then refused the control room's usual views. Times here are from six nodes on six cores of a busy
host, so compare them only with their neighbours.

## Calendar windows

**What a `HOP` in a zone means.** Everything downstream names a window by its end, and needs starts and ends to rise together. The obvious rule, that a window ends at its start
plus the size in local time, breaks that: both 02:15s of an October night end at the same 02:15 next day, and 29, 30 and 31 January all end on 28 February. So a window is a
whole number of slides of the tumbling grid, which already tiled time in every zone. The price is that the size must be a multiple of the slide, and months cannot be mixed with days.

Walking 100,000 slides to find one window's start would be too slow for the event loop, and numbering the edges fails where a change of the clocks is no multiple of the slide.
So `edge_away` leaps three days at a time while the zone's offset stays the same, and halves its leap near a change. A test compares it with the walk.

**Months are stored as their mean length,** with a mark. Every estimate that goes by a size or slide then works unchanged, and only `Windows` knows the calendar. Two places needed a
true bound, and now share `longest()`. One was retention, which had allowed 24 hours for a local day of 25.

**Weeks.** Multiples of seven days since 1970 start on Thursday, as was documented.

| | |
|---|---|
| Monday only with an offset of four days | Breaks nothing, and leaves every user to fall into the trap once |
| Monday if the interval is spelled `week` | `'1 week'` and `'7 days'` are one value, and a driver sends either |
| Monday always | Changes the simple rule for windows without a zone |
| **Monday in a zone** | Whoever names a zone wants its calendar. The binder adds the offset, so stored views keep their Thursdays |

**A wrong guess:** that offsets would need nothing new at changes of the clocks. A day from 02:30 began twice in October. Midnight had hidden that, since clocks go back *to* it, not across it.
Days, weeks and months were then compared with `date_trunc` in 518 zones over 17 years. They differ only where clocks went back across midnight, in Newfoundland, Labrador and Casey before 2012.

**Ad hoc,** each meter's records pass through the same days, and the stage remembered only the last. Two years of 600 hourly meters, 10.5 million records:

| | the last pane | a map of panes | as a view's history |
|---|--:|--:|--:|
| `GROUP BY date_trunc('month', ...)` | 709 ms | 652 ms | |
| Local months | 47 | 28 | 48 |
| Gas days | 274 | 46 | 149 |
| 30 local days, each day | 252 | 54 | 118 |
| The same without a zone | 19 | 18 | 113 |

With one meter, each takes 3 to 30 ms.

## The top N

A group that is not among the best N of its shard is not among the best N of all. That holds for `row_number()` and `rank()`, also within partitions, so each merger sends only those.
A heap for each partition finds them, at one comparison for most groups.

The first design had mergers send finished rows, and the reader's node pick among them. But an output such as `70 / sum(kw)` would then fail for a group that is best only in its shard, so
whether a window fails would depend on the number of shards. Mergers now send groups as they are, and outputs are computed for the winners alone. That also lets them use the rank.

From the seal to a subscriber that is sent one row:

| groups | every row travels | top 10 | top 3 of 50 partitions |
|--:|--:|--:|--:|
| 100 | 19 to 21 ms | 18 to 22 | 19 to 21 |
| 40,000 | 21 to 23 | 19 to 23 | 21 to 23 |
| 1,000,000 | 80 to 103 | 34 to 52 | 46 to 67 |

`LIMIT` in a view counts within each window, since a limit on all history would mean nothing there. That made one old shortcut wrong: a view read inside the transaction that creates it ran
its own SQL. It is now planned from the stored plan. And a review found that `ORDER BY window_end DESC LIMIT 10`, meant as the last ten windows, silently kept ten groups of every one. That is refused.

What failed: nominees were first sent in no order. With 100,000 ties under `rank()` they came in pages, which are merged by key, and the reader never finished.

## Filters

The filter runs on the subscriber's node. At the mergers it would make their load depend on subscribers, which their [design](mergers.md) rules out. It is applied to both editions before they are compared, so a row that
stops passing is `removed` with no more code. The cache of renderings had 64 places for a view, which 400 filters would have swept, so each filter has its own.

One final, for 400 subscribers:

| groups | | sent | until the last has it | CPU of all nodes |
|--:|---|--:|--:|--:|
| 400 | No filter | 8.9 MB | 37 ms | 0.03 s |
| | One group each | 0.2 MB | 31 ms | 0.04 s |
| 21,000 | No filter | 487 MB | 368 ms | 0.16 s |
| | One group each | 0.2 MB | 23 ms | 0.03 s |
| 1,000,000 | One group each | 0.2 MB | 423 ms | 1.2 s |

So a filter costs about 2 ns a row. An index of the subscribers' constants would make that one pass for all, and was not built: at the size of a grid's feeders there is nothing left to gain. A window so large that it comes in
pages is still fetched by each subscriber.

A final is sent even if no row passes. Otherwise the cursor of someone who waits for a rare alarm would grow old, and resuming would recompute all the windows since, or find them gone.

## Replacing a view

Rights, cursors and plain views know a view by its id, and so did every cache of its results. Giving the replacement a new id means rewriting the former, and keeping a list of old ids for cursors.
Keeping the id means finding every cache on every node, at moments that differ from node to node. So there are two: the id stays, and mergers go by a second that each replacement draws anew. To them it is a
drop and a create, and they needed no change. A subscription that finds its view succeeded takes back its provisional rows and starts again from its own cursor.

PostgreSQL's grammar has no `OR REPLACE` for materialized views. The pass that blanks out comments blanks those two words too, and notes where.

Checking renames found one fault: a new subscriber was told the old name, if an earlier one was still on its node.
