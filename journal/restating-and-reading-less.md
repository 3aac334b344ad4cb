# A quarter of the realistic load was spent on groups that nobody had asked for

## The problem

`bench hub` with 30M meters saved 259,000 records a CPU-second on an idle EPYC, and the aim is 370,000. Its acknowledgements took 100 to 660 ms at p99, and the aim is 100.

We had taken the "background scans" for scans and joins. A profile at full size showed otherwise. Slices and their joins took 250 ns a record. Reading and comparing windows on the mergers took 600, and patching them 350.

Figures are ns for each saved record, from single profiles with 30M meters on six nodes. The host was a Xeon of 32 cores that others used too, at a load of 15 for the first profile and of 27 to 60 for the later ones.
Several changes went in between two profiles, so each one's gain is that of its part of the profile. Every run's answers were right.

## What each change gained

| change | part of the profile | before | after |
|---|---|--:|--:|
| A read of one view cuts its classes out of the panes. It had slid all sixty districts for one. Hidden cells are skipped by the run | Reads of the mergers | 291 | 124 |
| Reads within 2 s share the blocks that they decode | The same | 124 | 71 |
| A comparison that needs whole windows takes only its views' classes. Views of a few classes are compared apart from those of all. Cells are picked by a table. Restatements keep their pace | Comparing windows | 313 | 101 to 111 |
| That pace | Patching panes, planning removals, following patches | 344 | 177 to 212 |
| A beat's searches share a worker, and ask for a block's heads ahead | Searches, and with their wake-ups | 162, and 216 | 96 to 106, and 126 to 138 |
| [A delta's times are sorted once](bugs/hub-acknowledgements-stall-at-seals.md) | That, on the loop | 52 | Under 10 |
| Runners-up are sifted with vectors | Those of slices | 38 | 22 |
| `IN` evaluates no operands for its list | Roll-ups that read groups again | About 30 | Under 10 |
| A saver collects changes only every 10 s until its batch is due; entries that join alike are looked up together; netting numbers only removed keys | Reading change logs | | Within the noise |

| whole runs | host's load | records a CPU-second | acknowledgement p99, ms | final p99, ms | changed rows heard, ms at the median and p99 |
|---|--:|--:|--:|--:|--:|
| Before, under the profiler | 15 | 248,000 | 315 | 914 | 1,239, 1,870 |
| Before | 63 | 271,000 | 157 | 650 | 1,193, 2,276 |
| Without the shared blocks, under the profiler | 51 | 331,000 | 137 | 402 | 1,782, 5,022 |
| After, under the profiler | 27 | 335,000 | 72 | 276 | 1,144, 3,676 |
| After | 45 | 333,000 | 118 | 334 | 1,247, 4,338 |

**That is 1.23 to 1.35 times, and the aim was 1.43.** Each run sent about 15,700 revisions. The later runs also have other changes of that time, such as sets that live whole on one shard. No run had the host to itself.

## The pace of restatements

The clock [spaces restatements](costs-of-the-hub.md#spacing-restatements) by 5 s while changes come all over the past. But an erasure waits for one, and so has it issued at once. With an erasure each second, all other changes were patched in and compared each second too.

| option | verdict |
|---|---|
| An erasure waits for the next regular one | Each call would take up to 5 s |
| [Each set rests for 4 s after its own pull](patches/restatements-rest-by-set.patch) | Sets and shards drifted apart, and the leaders scanned twice the changes. In its one run, at a load of 106, the shards' pieces disagreed 1,025 times and subscribers' nodes computed windows from the table: 135 scans a record, and finals 76 s late. We did not separate the host's share in that |
| The clock marks its regular restatements | It would be exact, but needs a new field |
| **A busy table takes hurried ones in at multiples of 5 s, and a reader hurries all of a shard's sets** | Chosen |

**This one is a trade.** With 10M meters, side by side, views took 1,890 ns with it and 2,310 without, of about 5,500. The second run's history happened to be merged, so that is rough.
Subscribers heard changed rows after 2.2 s at the median instead of 1.2, and after 9.8 s at p99 instead of 2.4. One other small run had such a p99, and we did not find why it is over 6 s. [Two faults](bugs/changed-rows-wait-a-second-step.md) that can do that were mended later.
Subscribers that read whole windows end the wait, so the gain is less once many of those read at different times.

## Merged history

One run had 15M meters and merged history, beside one without. Both saved 254,000 records a CPU-second: searches took 463 ns instead of 141, and merges and loops took less. Nearly half of a search is then the kernel's copying from the page cache.

Its acknowledgements took 1.9 s at p99, against 89 ms. The table's leaders had gathered during the wait, and all 18 partitions moved 44 s into the load. Writes then stood for 2.5 s. The new leaders had no filters and no index of the dimension, and probably no cached pages.
Outside that move and the first two seconds, the p99 of each five seconds was 70 to 250 ms, on six cores of a host at a load of 60.

## `grid`

With 10M meters at three times the speed, side by side with 0.5.1, `grid` took 7 and 10% more processor time in two pairs. The loops took 40 ns more, of which 22 were the logging of stragglers for the mergers. Those were copied from their frames by way of a batch for each row.
Without that, two more pairs differed by 9 and 4%, and the loops by 32 and 23 ns. **So `grid` is still dearer.** The rest is mostly that a slice of 5 s is picked out of 10 s in memory.

A later pair of profiles, on a host at a load of 90 and not quite side by side, had 711 ns a record against 686. The loops took 398 against 375, and the scans and windows 154 against 151.
No function had gained more than about 4 ns, which was the loading of single rows from frames. So we found nothing small to mend.
Slices now run on the background workers, so the benchmark counts them in `analyst_ns_per_record` (96 against 8) and not in `views_ns_per_record` (58 against 144). Compare only the sum of those two.

## What stands in the way

| ns a record, of 2,980 | | what to try |
|---|--:|---|
| Event loops | 1,150 | The kernel takes 280, and no function of ours over 40. With a third of the meters they still take 70% as long |
| Scans of slices and deltas, with netting and packing | 390 | Shards that pull at different moments each have the changes scanned |
| Mergers | 400 | Plan a removal from the extremes alone, and read the runners-up only for the few cells that need them |
| Flushes and merges | 330 | Most merging is of the history, which earns nothing |
| The analyst | 140 | Note erased rows in their slices, as corrected ones are |
| Searches | 140 | |

Nodes send each other 450,000 messages in such a run. Of those, 158,000 answer writes, and we estimate that only 50,000 carry or acknowledge beats. Most others confirm a read: of the clock, of the catalog, or of a small dimension for each pull. Each of those takes six messages.
A fifth of all the time comes after the load, in last finals, merges and the gathering of leaders.
