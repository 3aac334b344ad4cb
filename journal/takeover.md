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

So **2 s is not shown** for any layout. Next to try: unpack only the keys before leading, and the values afterwards.
