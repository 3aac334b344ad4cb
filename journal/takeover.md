# Taking over on workers

**Problem.** A new leader decoded about 45 s of entries on its loop, and built their identity sets there at the first write. With one leader for the whole utility, writes stopped for 2.7 and 4.6 s.

| option | |
|---|---|
| Lend the tree's memory to a worker | Leadership can end at any moment, and the tree then needs it back. Not built |
| The newest slice first | With 5% of records out of order, nearly every request needs the older slices too. Not built |
| A worker fills a table of its own, which is swapped in at the end | Chosen. It can be abandoned at any point |

**Workers alone changed nothing:** at 3M records a second, a pause stopped acknowledgements for 3.7 s before and 3.8 s after. In both runs the new leaders read about 4,000 entries back from their logs.
Followers notice a silence up to a tick apart, and the first one's trial is refused, so the one that noticed later won, heir or not. The heir now claims its turn once. In later runs, which also had more memory, at most 17 entries were read back.

## Measured

The utility's load on three nodes, with one paused after 45 s. One second of each figure is the silence. Nodes and senders shared four cores with compilers, so these are upper bounds. One run each, and all were right.

| layout | host's load | no acknowledgement for |
|---|--:|--:|
| 6 partitions, three leaders | 20 | 2.05 s |
| 64 partitions, three leaders | 70 | 2.16 s |
| 6 partitions, one leader | 70 | 4.96 s |

So 2 s was not shown for any layout.

## The cost was fresh memory

The guess was that unpacking took the time, and that keys should go first. But a profile put two thirds of a takeover in first touches of memory. A new leader frees 20 bytes of entries for each 26 that it needs, yet it reused next to none.
Entries were freed 16 MiB at a time, into the loop's arena, and half of the workers used another. Now each is freed as it is applied, and all threads but those of scans and merges share one arena.

These runs had the utility's load, and a leader was paused after 26 s. It then holds about 60% of the most that it ever does. The host had 32 cores and a load of 40 to 100. All were right.

| layout | no acknowledgement for, in each run |
|---|---|
| Six nodes and two leaders, before | 2.8, 3.2 and 4.4 s |
| One arena alone | 3.8 s |
| Both changes | 1.5, 1.6 and 1.8 s |
| Three nodes and one leader, with both | 2.6 s |
| The same, spread by the rule below | 1.7 s |

One earlier run, without the changes and paused after 42 s, took 1.9 s, so the host's state matters as much. In the slowest, the follower that was not the heir won four groups, and read their entries from its log.

So a node that leads most of its set's writes hands some over once they pass 20 MB a second. That is a fixed figure, and has not been tried on machines of two cores.
Giving flushes the scans' arenas was tried too. They then cost 93 and 173 ns a record, against 60.
