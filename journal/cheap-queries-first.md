# Cheap queries first

With 20 analysts on one node, a 2 ms lookup waited 28 s for one of 16 first-come turns. It then waited behind their jobs on each node that scans.

| Option | Verdict |
|---|---|
| Reserve turns for plans that look cheap | Not built. The coordinator knows neither sizes nor what the indexes rule out, nor whether a view must recompute |
| Give up the turn while waiting for leaders | Not built. Nothing would then bound the memory of running scans |
| Pause a query once it proves dear | Not built. A thousand paused queries would hold memory and snapshots |
| Try a query for 0.25 s, and otherwise start it again in its turn | Chosen. It needs no estimate, and wastes work only when all turns are taken |

On each node, a query's first 20 ms go straight to the workers. Its later jobs wait in a queue that users share, which keeps the workers' own queue short.
Users get equal numbers of turns, not equal processor time.

Twenty sessions repeated an aggregate over 39M records, for 8 s, on three nodes with one scanning thread each. Each cell has three alternating runs on a busy machine.

| | Lookup, median | Lookup, worst | `INSERT`, p99 | Aggregates finished |
|---|--:|--:|--:|--:|
| Before, three partitions | 984, 1,677, 861 ms | 1,056, 2,029, 1,117 ms | 13, 13, 28 ms | 144, 113, 128 |
| After, three partitions | 26, 38, 39 ms | 66, 68, 245 ms | 16, 9, 21 ms | 82, 105, 116 |
| After, one partition | 28, 55, 53 ms | 777, 110, 611 ms | 7, 10, 9 ms | 129, 129, 161 |

With three partitions the analysts finished fewer queries in every run. Trials that are thrown away seemed the likely cause, but [cost too little to measure](scans-that-widen.md).

The trial is limited by elapsed time. So a cheap query that meets a stall or an election joins the queue, which may explain the worst lookups.
