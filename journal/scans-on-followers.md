# Scans on all cores, and on followers

## The problem

A scan had one thread for each partition, at most eight a node, and only on leaders. With a week of data in one partition, it used one core, and
the followers did nothing. Giving each replica set one leader saves CPU for writes, but would have cost scans two thirds of their machines.

## The decision

The leader takes its confirmed snapshot and divides it into portions. Its own lanes and its followers take them from one queue.

- Most queries are divided by component, and by runs of index pages within a large one.
- A query that gathers by key is divided into ranges of the first sort column, so groups are still finished where they are read. The leader sends a
  follower the range's rows that it has no file for, if they are few.
- A follower reads only files that the leader names, and that no tombstone may touch. Its own tombstones and cutoff play no part.
- The leader holds a follower's results until it has finished. Otherwise it drops them, and reads those portions itself.
- The coordinator still knows only partitions and times, since files mean nothing to a successor. So the leader works in rounds, each of which is one piece.

| Option that was not built | Why |
|---|---|
| A fixed third for each replica | A slow or paused follower delays every scan. With a queue, it takes less or nothing |
| One call for each portion | Every portion would make its own partial groups to merge |
| Partial aggregates for queries by key | Every lane would hold every key, and window functions have no partial form |
| Followers always help | Where all nodes lead, that only triples the partial results |
| Any portion to any node | All three would have to cache all files. So each file has a preferred node |

## Figures

These are the queries of `bench/scans.sql` over 39M records, on three nodes with one scanning thread each. Each cell is the median of seven alternating
runs: milliseconds of CPU on all nodes, and on the busiest. The machine was shared, and medians of the same program differed by up to 30% between two sittings.
One partition stands in for three under one leader, which placement could not yet give.

| Query | Before, three leaders | After, three leaders | After, one leader |
|---|--:|--:|--:|
| Sum by feeder | 71, 28 | 82, 30 | 85, 32 |
| The same, in the other sitting | 81, 30 | 78, 29 | 83, 30 |
| Hourly by district | 164, 57 | 151, 55 | 145, 55 |
| Top meters | 95, 34 | 89, 32 | 114, 45 |
| Latest per meter | 116, 41 | 141, 50 | 117, 40 |
| Steps in a district | 47, 18 | 51, 19 | 68, 26 |
| Peak records | 19, 8 | 21, 9 | 25, 10 |
| Join | 191, 68 | 170, 65 | 168, 61 |
| All columns of a day, unfiltered | 221, 130 | 216, 128 | 202, 197 |

The last row is slower under one leader. Followers do not help when they would return every row.

## Wrong guesses

Filtering every row by its range of keys looked free, but cost 1 ns a row: latest per meter took 170 ms against 126. Components are sorted, so now
only a block's first and last keys are compared.

Fifty seeds of the simulation never failed a follower that held a portion. It now aims a fault at that moment, and
`forget-what-a-helper-took.patch` fails 4 seeds in 100.
