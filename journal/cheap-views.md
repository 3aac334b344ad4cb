# Making any set of views cheap

The grid's 600 views come from a few templates, and fall into 8 pane sets. Views that people write for themselves do not: `mixed` makes
about 350 sets and `hard` 214. In 0.2.0 each set tested and grouped every record by itself, and they cost 60 and 10 times the grid's.

## How it was measured

All figures are nanoseconds a record, on a 32-core EPYC guest without hardware counters, at a load of 20 to 120.

Most come from one thread that gives a leader's 10 s of the full fleet, 2.5 million records, to the real pool and fillers, and packs the
panes. A digest of every cell was compared with 0.2.0's after each change. Two copies of one program, on different cores, differed by up to
two times. **On the same core at the same time they differed by 1%,** so variants were compared that way. Figures in different rows of
a table are from different moments, and only those in one row compare.

## The roofline

A record goes to about 45 of `hard`'s views (calculated from the filters), and to 3.3 sets of the grid.

| | `hard` | `grid` |
|---|--:|--:|
| Tests of narrowed columns, at 16 to 64 rows an instruction | 15 | 1 |
| Listing the rows that pass, and finding their groups, at 1 ns | 45 | 4 |
| Adding blocks, at 1 ns if the cell is in a core's cache | 45 | 4 |
| Decoding, and making blocks | 10 | 8 |
| **A scan** | **115** | **17** |
| Reached in the loop above, which does not decode | 270 to 330 | 28 to 32 |

What remains is spread thin, and most of it is misses of the cache. Hundreds of sets push each other's plans and tables out of it, so a
batch costs a set about 10 µs before its first row.

## What each change gained

| change | before | after | on |
|---|--:|--:|---|
| A worksheet computes each distinct expression once. Filters are bitmaps, and a few views' classes come from those | 646 | 599 | `hard` |
| Batches of 32,000 rows for many sets, in place of 6,000 | 668 | 473 | `hard` |
| | 1,042 | 836 | `mixed`\* |
| | 66 | 70 | `grid`, which therefore keeps small ones |
| Numbers are narrowed to 1, 2 or 4 bytes, and tested straight into a set's bitmap, with nothing kept for each term | 638 | 473 | `hard` |
| Stragglers of many steps go in one batch; a class is told by the fewest filters; huge groupings skip blocks | 380 | 352 | `hard` |
| Two blocks combine in one vector; integers divide by a constant's inverse | 423 | 336 | `hard` |
| The classifier takes over when a screen leaves few rows | 37.8 | 36.2 | `grid` |
| A filter that can fail is tried on the whole batch; the last pane is remembered | 296 | 270 | `hard` |
| Steps of up to 3,000 rows go together, not 128 (on processes) | 555 | 521 | `hard` |
| A text key's three misses are prefetched, with 1.7 million groups | 246 | 110 | Grouping alone |
| A distinct count slides by subtraction, and is hashed only when pairs join it | 6,123 | 1,113 | 5 minutes every 10 s; 140 MB became 21 |
| A row of JSON with a sum and a count | 55 | 35 | Rendering alone |
| The same with two doubles | 118 | 56 | |

\* Without the views grouped by `floor(load_kw / 5)`. In 0.2.0 those 63 sets cost 5,400 and the other 283 cost 940, because each quotient
was printed to 16 digits, parsed, floored and printed again. It is now a division of doubles, wherever that is exact. **That one
expression is most of the gain on `mixed`:** without it, a scan is 1.6 to 2.5 times cheaper.

Asking a filler for its size walked all its panes, on the event loop and after each step. Under `hard` that was a seventh of the loop.

## Whole clusters

CPU in panes and windows, with 0.2.0 running beside on the same six cores. One pair each, of 70 to 80 s, with leaders keeping their panes.

| | meters, nodes | 0.2.0 | now | records scanned for each saved |
|---|---|--:|--:|---|
| `grid` | 30M, 6 | 131 | 119 | 1.25, now 1.04 |
| `grid`, when 0.2.0 kept up | 15M, 3 | 100 | 108 | 1.00, now 1.03 |
| `hard` | 10M, 3 | 1,362 | 697 | 5.5, now 1.00 |
| `mixed` | 6M, 3 | 8,076 | 1,135 | 7.3, now 1.00 |

The aim was a half for `grid`, and a third for the others. **The grid has gained nothing:** its scan had little to share, and
what rendering saved has probably gone into sharding. Its profile is flat. Of its CPU, 50 to 68% is the
scan: adding blocks is a sixth of that, finding groups a quarter, choosing records a sixth and decoding a tenth. Assembling is 7 to 13%,
rendering 5 to 9% and merging 5%. Waking workers and allocating for the many small jobs is about 7%.

## Against 0.2.0, and against the roofline

Three pairs of 60 s, each pair side by side on the same six cores of a busy host, with one seed. Nanoseconds a record in panes and windows:

| | meters, nodes | 0.2.0 | now | ratio in each pair | aim |
|---|---|---|---|---|--:|
| `grid` | 30M, 6 | 146, 103, 113 | 126, 102, 105 | 0.86, 1.00, 0.93 | 0.5 |
| `hard` | 10M, 3 | 1,399, 1,516, 1,318 | 727, 774, 694 | 0.52, 0.51, 0.53 | 0.33 |
| `mixed` | 6M, 3 | 7,148, 6,534, 11,377 | 1,425, 1,450, 1,836 | 0.20, 0.22, 0.16 | 0.33 |

Two aims are missed. Shares of a profile, scaled to those medians:

| | `grid` | its roofline | `hard` | its roofline |
|---|--:|--:|--:|--:|
| Decoding, and pooling | 15 | 8 | 60 | 10 |
| Choosing records, and their classes | 7 | 1 | 200 | 15 |
| Finding groups | 24 | 4 | 150 | 45 |
| Adding to states | 16 | 4 | 175 | 45 |
| Packing and merging panes | 12 | | 70 | |
| Assembling, joining and rendering | 31 | | 70 | |
| **All** | **105** | **17, and results** | **725** | **115, and results** |

The roofline has every table in a core's cache. In a node they are not: a set is visited every 2 s, and the loop, flushes and merges run in between. The grid's results alone, 80 rows for each 1,000 records,
take over half of its aim. No function has more than a tenth of `grid`, or a sixth of `hard`, so nothing local was changed. A twentieth of the grid's time seemed to be the building of group tables, and is
the kernel zeroing fresh pages in the first minute. Reaching the aims needs fewer passes over a record: for the grid, rolling substations, tariffs and alarms up from the feeders' panes, and even that saves at most 17% of its scan.

## What gave nothing

- **Sharing alone** was expected to give three times, and gave 7%. The saved tests came back as misses of the cache, for each term's
  entry and bitmap. Larger batches and narrow columns made the gain.
- **Numbering each key once for all sets,** with an array from those numbers to a pane's groups in front of its table. `hard` went from 336
  to 333, and `mixed` from 535 to 515. The array is as cold as the table. It was deleted.
- **Rolling coarse sets up from a finer one** was not built. Leaving out every set that depends only on district, tariff and status bounds
  the gain: 6% of `hard`'s scan, 21% of `mixed`'s and 17% of the grid's, before paying for the finer set's own pass.
- **Batches of 128,000 rows** lost a fifth against 64,000 on `hard`. Their blocks fit no cache.
- **Filling every 10 s in place of 2** changed nothing on the grid. On `hard`, every 6 s saved a tenth.
- **Planning sets as views arrive,** one at a time, was suspected of the gap between the loop and whole clusters. It costs 6% on `hard`, and nothing on the grid.

## Next

Records stamped minutes ahead make some 30 nearly empty panes for each set, which are packed, sent and merged at every refresh, though no
revision needs them yet. And an aggregate with `FILTER` or `DISTINCT` is kept for all of a set's classes, not just those of its views.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Sharing

| views that differ in | share by |
|---|---|
| Size or slide | Cutting panes at all their edges. Views with the same window also share its running sum |
| `HAVING`, a top N, or output expressions | Applying those last |
| `count`, `sum`, `avg`, `min`, `max` | Keeping the union of their states |
| Constants in the filter: `district = 7`, `load > 61.5` | Grouping by **class** too. Records are in one class if no view's filter tells them apart; one search finds it |
| Anything else | One scan for all of a table's sets. It decodes each column once, and computes each distinct filter term, key and argument once |

A view that wants only `max(x)`, and only where `HAVING max(x) > c`, keeps just the records above `c`. Likewise for `min`.

These share less:

- A view whose filter, keys or arguments can raise an error, or have over 64 calls, shares only with views that have the same ones, so its error or its cost stays with those.
- Other aggregates, and `DISTINCT`, are shared only by views that have the same ones.
- Views share a set only if they join the same dimensions, and have the same [reach](../docs/internals/views.md#the-previous-record) or none. A set with a reach shares no scan with one that has another.
- A view grouped by the table's whole key, less the time, shares only with views that have the same filter, and only if both or neither can be [thinned](../docs/internals/view-limits.md#slow-and-large-views).
- A new view may join one existing set, but does not bring together sets that live on different shards.
- A view of rows shares only with others that have the same filter.
- A set keeps all its groups for as long as its longest window. So a view does not share with those that are at least five times as long, unless they have its filter and aggregates too. Any window under a minute counts as a minute. Views without keys share whatever their lengths.
- Views with long lists share only while their filters have up to 1,024 constants between them, or 64 for each view.
- A view that uses `window_start` or `window_end` in its filter, keys or arguments has no panes. Each window is scanned anew.
