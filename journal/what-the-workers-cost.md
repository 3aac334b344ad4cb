# What the workers cost

## The problem

`bench hub` saved 346,000 records a CPU-second on six nodes, and the aim is 410,000. `bench grid` saved 1.49M, where 0.5.1 saved 1.64M.
This entry is about the workers, which take three fifths of `hub` and a third of `grid`. **The changes here do not reach either aim by themselves.**

All figures are ns for each saved record, from profiles at 499 Hz on a 32-core EPYC that others kept at a load of 60 to 120. That makes whatever waits for memory dearer than on an idle host.
So two programs always ran at the same time on the same four cores, except at full size. Differences under a tenth of a stage are noise. Every timed run's answers were right.

## Where the time goes

These are single runs of `bench hub --seconds 65 --history-seconds 120 --seed 7` with 30M meters, six nodes and `--memory 6GiB`. Both had merged history.
The floors count 10 GB a second of memory, 5 ns for a miss that overlaps others and 100 ns for one that does not.

| stage | 872ca93f | ebd4ed03 | floor | how the floor is counted |
|---|--:|--:|--:|---|
| Finding corrected records, with their filters | 393 | 227 | 20 | 0.86% of the records are sought, each in 20 misses that follow one another |
| Scans: reading and joining | 132 | 188 | 25 | 1.09 scans of 10 bytes, and four misses that overlap |
| Scans: sorting, tasks and rolling up | 267 | 296 | 50 | 40 bytes written and read twice, and six cells for each record |
| Netting and packing deltas | 107 | 158 | 15 | 0.09 changes, and 0.41 cells of 100 bytes in three passes |
| Mergers: planning removals, and patching | 182 | 173 | 25 | Those cells in six passes |
| Mergers: comparing, reading and sliding | 233 | 248 | 40 | 0.43 groups, before and after, of ten stretches and 40 bytes |
| The analyst | 240 | 199 | 50 | About ten records read and joined for each one saved |
| Flushes and merges | 182 | 177 | 50 | Two sorts, and three passes each over 40 bytes |
| The records of meters that moved | 35 | 33 | 25 | 90 keys of 3 bytes for each record |
| JSON, and all else | 266 | 248 | | |
| **Workers** | **2,037** | **1,947** | **300** | |
| Event loops and the log | 1,405 | 1,331 | | |
| First touches of memory, in any worker | 91 | 40 | | |
| Records scanned for each one saved | 1.61 | 2.66 | 1.09 | |
| Records per CPU-second | 281k | 293k | | |

**The second run does not show the gain.** Its shards disagreed at one edge, and 508 finals were read again, which is why it scanned more. That fault has been mended since, and no third run was made.

A final's phases in that run, in ms from the watermark, as half, 90% and the last, at the two edges where the shards agreed:

| phase | first edge | last edge |
|---|---|---|
| The first leader has logged the seal | 24 | 42 |
| The first has answered | 140 | 256 |
| The pieces are combined | 514, 537, 551 | 730, 763, 763 |
| The finals are sent | 519, 566, 580 | 735, 773, 777 |

There is no long tail. A final waits for the seal's deltas, which are all the changes since the last restatement: they are netted, scanned, packed, planned and applied one step after the other.

## What each change gained

These are from 10M meters on three nodes. Changes went in by two groups, so each one's gain is that of its own stage.

| change | stage | before | after |
|---|---|--:|--:|
| A file in which scattered keys keep being found stays in memory. Row numbers are summed with vectors | Searches, in merged history | 351 | 173 |
| A block's keys are decoded once for tombstones and for the reader, and each run of tombstones goes on from the last block. Packed integers are asked for ahead | Reading, by scans and the analyst | 182 | 140 |
| Runners-up test no cell until one has lost a row, load their bounds without a gather, and are prefetched | Adding, packing, planning and patching | 239 | 220: barely shown |
| A merger numbers its groups by class | Comparing and reading | 161 | 156: not shown |
| **The first group** | **Workers** | **1,962** | **1,667** |
| Counts and extremes merge neighbouring cells with vectors, which that numbering allows | Comparing and reading | 147 | 126 |
| A change log's entries are asked for ahead | Netting | 90 | 68 |
| A delta that comes with a removal is joined without being packed first | Patching | 81 | 74: barely shown |
| A column of steps is asked for ahead | Summing steps in a search | 24 | 17 |
| **The second group** | **Workers** | **1,609** | **1,601** |

The first pair saved 248k and 268k records a CPU-second. The second pair had history that was mostly not merged, and saved 272k and 271k.
Its gains were hidden by what befell only the newer program: its flushed files had left memory before the load (28 ns), and it built an index of the dimension again (16 ns).

**What they cost.** Searched files share the 32nd of `--memory` that fresh flushes had, so that cache is now often full. It holds about 30M of these records on a node of 6 GiB, and older history costs what it did.
[An earlier entry](cheap-corrections.md#options-that-were-not-taken) left out a cache for that reason. But a large cluster has one on each node, and most corrections probably follow their records soon.
A search no longer notices damage to a file that it holds. The scrubber, backups and other replicas still read the disk.

## What failed, or was not built

| idea | result |
|---|---|
| Read a patch's lane without a branch | 3,320 and 4,430 ns a search became 2,990 and 4,060 in a harness, and one of two warm runs was slower. Not kept |
| Avoid the vector gathers that the compiler chooses | Only the runners-up had any that mattered |
| Spare `grid` its first touches of memory | In 100 s, the reserve of touched pages faulted in about 0.9 GB while the nodes grew to 1.7 GB. So it is growth, and not the same pages again |
| Net only the columns that views use | Not built. A table that is joined to its dimensions has few others |
| Read runners-up only for the cells that a removal may spoil | Not built. Nearly every block has such a cell, so it would save under 20 ns |
| Let a slider add only the patch, and not the panes that the store has joined | Not built. It would save 15 ns, and make sums depend on one more invariant |

## Why `grid` is dearer than on 0.5.1

| stage, side by side on six nodes with 15M meters | 0.5.1 | 872ca93f |
|---|--:|--:|
| Scans of slices | 96 | 95 |
| Scans of stragglers | | 24 |
| Logging stragglers, on the loop | | 17 |
| Applying, sliding and assembling | About 20 | 29 |
| First touches of memory, partly within those | 39 | 56 |

So it is the price of [leaders without panes](leaders-without-panes.md): a straggler is logged, decoded and scanned by itself, and the nodes take 13% more memory. No kernel became slower, and nothing here mends it.

A final of `grid` took 139 to 259 ms with 20M meters on four cores. Of that, 26 to 69 ms were the seal's wait for a beat and its commit, 7 to 50 the stragglers, and 50 to 120 the mergers.
Those now pack the new pane, and each kind of window decodes it again: sliding takes six times as long as on 0.5.1, and applying nearly three times, in runs of 20M and 15M meters.
A seal that is awaited now begins a beat at once. With that, one run of 4M meters had finals of 115 ms at p99, beside 163 for 872ca93f and 124 for 0.5.1. Each timed two edges.

Why `hub`'s finals went from 266 to 320 ms at p99 was not found. A run times only three edges, the two ranges overlap, and this host was too busy to tell 50 ms apart.

## What stands in the way

No stage has a function of more than about 35 ns left, and most of each is waiting for memory. The larger gains are in doing less:

1. **Each change is scanned about three times,** if 8.6% of the records are late, corrected or stragglers. We took that for shards at different cuts, but it stayed so once they kept to the same ones.
   A log of every scan, with 2M meters on de226261 in a run that was ended before its check, showed sets that are out of step. Of 2.5M rows that were scanned for mergers, 1.75M were for only one or two sets, and most of those in rounds at the priority of revisions.
   Such a scan also nets its rows again, even if the same ones were netted 30 ms before. Keeping sets in step might save 100 ns, and was not tried.
2. **A restatement touches nearly every group in every stretch,** so comparing it costs as much as all windows twice over.
3. **A search wakes with cold caches for a few keys.** Its two key columns take 2 µs warm, and the whole takes 17 µs in a node.
