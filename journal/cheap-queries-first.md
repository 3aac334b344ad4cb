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

Twenty sessions repeated an aggregate over 39M records, for 8 s, on three nodes with one scanning thread each. These are single runs on a busy machine.

| | Lookup, median | Lookup, worst | `INSERT`, p99 | Aggregates finished |
|---|--:|--:|--:|--:|
| Before, three partitions | 984 ms | 1,056 ms | 13 ms | 144 |
| After, three partitions | 26 ms | 66 ms | 16 ms | 82 |
| After, one partition | 28 ms | 777 ms | 7 ms | 129 |

The trial is limited by elapsed time. So a cheap query that meets a stall or an election joins the queue, which may explain the 777 ms.
