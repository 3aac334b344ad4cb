# Looking up and storing late rows

**Problem.** A late record's key must be checked against components, and its row must be stored beside them. The aims were that 2% of records up to an hour late cost at most 1.5 times as much,
and that history in any order loads at half the punctual rate.

All figures are the CPU time of three nodes for each record, on four cores of a machine whose load was about twice its 32 cores. Runs of one build differ by up to a third.

## An hour of late records

One partition had 470,000 meters, its share of the full fleet. Event time ran 30 times as fast for 75 minutes of it, under one view, with 2 GiB a node. These are single runs.

| | ns a record | of that, searches | keys looked up in blocks | largest node | acknowledgements, p99 |
|---|--:|--:|--:|--:|--:|
| No late records | 448 before, 453 after | 0 | 0 | 580 MB | 39 ms |
| 2% late, before | 740 | 92 | 379,000 | 1,550 MB | 2,533 ms |
| With filters by series, asked on the loop | 773 | 25 | 68,000 | | 13,079 ms |
| And with slices flushed despite a trickle | 613 | 30 | 49,000 | 800 MB | 91 ms |

Delta panes arrived between the last two rows, and the long acknowledgements before them came with stalled finals. So only the columns for searches and memory belong to these changes alone.

**A wrong guess: that searching was the main cost.** The filters cut it by two thirds, and the total did not fall. A profile showed 100 to 150 components, and none at all for the first 45 s.
Each late row had counted as activity in its slice, so no slice was flushed until memory ran out. Now a slice behind the watermark is quiet unless it grows by a 256th in half a second.

With 600 views, 64 partitions, 225,000 records a second and up to four minutes of lateness, two pairs of runs took 5,949 and 6,182 ns without late records, and 6,645 and 6,799 with.
Fixed costs dominate at that rate, so this ratio flatters. The full rate was not run.

## Filters

| for a merged component of 14 million rows | memory | verdict |
|---|--:|---|
| No filter | 0 | Each late row reads and decodes two columns of a block |
| A Bloom filter | 42 MB | An hour for 11 partitions needs 2.8 GB, and aids get a sixteenth of `--memory` |
| A bitmap of times for each series | 5 MB | Chosen where series are steady. A missing reading's cell is empty |

These sizes are calculated. The bitmap is asked without the key's values, since a record's identity hash is now its series' hash XOR its time's.
If series are irregular, or new readings fall between the stored ones, a Bloom filter takes its place.

Three smaller changes were not timed by themselves. Filters last a minute without use instead of three seconds. They do not push out others that are in use, unless they are needed 32 times as much.
A flush of late rows makes its filter at once, since the requests that were waiting for the beat would otherwise all miss it.

## History

Each load had 9.6 million rows of four columns, beside a live feed, on three partitions with 1 GiB a node. The builds took turns, three times each.

| order | ns before | ns after | seconds after |
|---|---|---|---|
| Punctual | 380, 385, 396 | 307, 297, 406 | 4.4, 2.4, 2.8 |
| Each meter's day at once | 597, 561, 596 | 409, 457, 468 | 3.4, 3.6, 3.6 |
| Two years, shuffled | 689, 646, 769 | 473, 482, 493 | 3.5, 3.1, 3.0 |

The punctual row shows the noise. A profile had put a quarter of the time in sorting the rows' times to find the changed ranges, which now fall into 1,024 cells instead.

**The aim is missed when filters do not fit.** With one partition and 256 MiB, before that last change, the punctual load took 1.5 s, the days 6.1 s and the shuffled years 5.7 s. The days had taken 3.4 s before any of this work,
perhaps since their overlapping components are now merged during the load; the cause was not isolated. Shuffled history needs 3 bytes of filter a row, and beyond that its rows are looked up in every large component.
Cutting merged components by time would bound that, and was not tried. No node passed 210 MB.
