# What a scan still costs

**Problem.** At full size, views take 139 ns a record in `grid` and 637 in `mixed --hot-keys`. The aims are 70 and 250. **They are still missed, and these changes hardly move them.**
`mixed` cannot reach four times 0.4.0 by views alone: that allows 800 ns a record, and all else takes 710.

All figures are from four cores of a busy host, and are single runs unless two are given.

## Profiles

| share of the workers, on three nodes | `grid`, 12M meters | `mixed --hot-keys`, 15M |
|---|--:|--:|
| Decoding | 7% | 1% |
| Sorting into buckets | 29% | 7% |
| Planning tasks | 1% | 4% |
| Shared tasks | 16% | 39% |
| Sets that add records themselves | 6% | 8% |
| Rolling up | 5% | 14% |
| Packing | Under 2% | 4% |
| Merging | 2% | 7% |
| Sliding and assembling | 7% | 4% |
| Comparing rows, and JSON | 12% | 1% |
| First touches of memory | 31%, within those | Left out; they were 19% of all |

`grid` took 134 ns. The profile of `mixed` is from before the changes below, and overstates its scans: it read each record 2.5 times.
A second run showed why. Busy nodes gave up partitions, and each then read all its open records again, three or four times. No function has over 5% of `mixed`.

With 6M meters, `hard` ran beside 0.4.0. Its views took 504 ns against 820, and it gave 539k records per CPU-second against 367k. So it probably misses its aims of 150 ns and twice 0.4.0 too.

| for each record of `mixed`, in `pane_bench`, with over half a million sorted at once | 600 views | 6,000 |
|---|--:|--:|
| Tasks' cells that are made | 1.4 | 20 |
| Those that get a record | 0.95 | 13 |
| Cells that sets roll up | 2.2 | 29 |

## What each change gained

The programs ran at once on one core. Differences under 5% are noise. On two shared cores they differed by a third for no reason of their own. The last two rows are mostly from such runs, and rule out only a large gain.

| change | `mixed` | with 6,000 views | `grid` | |
|---|---|---|---|---|
| Rolling up clears no arrays for each output | 1% less, twice | 5% less, 5% more | Nothing that repeats | Kept, since it only removes work |
| A set's own branches skip the buckets that their `FILTER` excludes | 3% less | Up to 3% less | | Kept |
| [Strays are placed with vectors](patches/vector-strays.patch) | 3% more, 2% less | 4% and 8% less | 11% and 16% more | Taken back |
| Blocks only for 1,024 cells or for crowded ones | 4% less, and a tenth less memory | 1% less | | Not kept |
| Four times the room for tasks' cells | | 2% less, for 190 MB | | Not kept |
| Other limits for strays, for sharing nodes, and for sets that go alone | Nothing that repeats | Nothing | | |

Two thirds of the records in the widest tasks are strays, so vectors seemed sure to gain. They did not, probably because the time goes into touching new cells.

## Creating views

6,000 `mixed` views took 30.6 s and 42 CPU-seconds on three nodes, under a profiler, with no change made for it here. The aim is 30 s. While the host was overloaded, it took several times as long.
Going by the samples of binding and of the audit log, the pace was even after the first 5 s. Each view waits for a sync of the catalog's log, and one of the audit log.

## A crash

A set that was suspended during a scan could have cells in panes whose records were never counted, and emptying its filler then read past an array. That ended two of 80 nodes.
The panes were thrown away afterwards, so no answer was wrong. Such a filler is no longer emptied.

## What to try next

1. **Keep a scan's memory for the next.** First touches are the largest single cost. Decoding straight into the sorted chunks would also spare a copy.
2. **A log for sparse tasks.** Those with two keys make about a cell for each record, and then copy it three times. They could list their rows, and let each set add those once.
3. **Roll up only the largest tasks** when room is short. With 6,000 views, all are rolled up eight times a scan. A failed task must then know how far each of its sets has come.
4. **Group numbers that outlast a refresh,** and `DISTINCT` pairs in sorted runs. Hashing those pairs is a quarter of the mergers' work in `mixed`.

The rise in the largest node's memory, from 3.0 to 3.6 GB in `mixed`, was not traced.
