# A correction costs one search and no entry of its own

## The problem

Corrections are a hundredth of the records in `bench hub`, and caused 30% of its cost: without them a record took 3,230 ns instead of 4,670.
Finding one's old version took 36 µs, and about three times that in merged history. At p99 an acknowledgement took 150 to 290 ms, against an aim of 100.

Figures are ns for each saved record, from single profiles of 10M meters on three nodes, with two minutes of history. The host was a busy Xeon, at a load of 17 before and 74 after.
The changes went in together, so each one's gain is that of its part of the profile. Every run's answers were right.

## What each change gained

| change | part of the profile | before | after |
|---|---|--:|--:|
| A block is searched as it is encoded, and only the compared values are decoded. A component's range of keys is kept, and a file that was just written is not checked again | Searches | 291 | 157 |
| The same, and large filters are made in the background, with four minutes of merged history | Searches | 778 | 442 |
| Corrections wait as frames, and no longer fill the leader's slices | Deciding and logging corrections | 108 | 58 |
| They share their beat's entry | Applying entries | 154 | 128 |
| The search for a moved meter's records skips chunks that lack the meter, and slices note hidden rows by number | That search | 80 | 51 |
| Late rows are unpacked by the frame | The loops, for a late day by meter, in three runs each | 925 to 1,067 | 654 to 742 |

With the [cheaper joins](joins-in-one-miss.md), the whole load went from 141,000 records a CPU-second to 156,000, and from 119,000 to 133,000 with merged history. Revisions, which these changes left alone, were then still the largest item.
`grid` stayed as it was: 1.55M and 1.68M before, and 1.63M and 1.66M after.

The fuzzer found one fault in the reading of single values. A column that claimed to be a single run was read past its end. The encoder writes no such column.

## Acknowledgements

A request is answered when its last row is. Nearly every request has a correction, whose search began when the beat read the sockets. The beat waited 3 ms for it, and a row that missed that waited a whole period.
It now waits up to half a period, for a search of at most 1,024 rows. With 15M meters and 30 views, at a load of about 60:

| | p99 of each five seconds, ms |
|---|--:|
| Before | 105 to 173 |
| With the cheaper searches | 79 to 203 |
| And the longer wait | 79 to 116 |

`grid` seemed to pay for it: its p99 was 50 and 57 ms before, and 63 and 65 after, with the same median. So a table without a `version_column` now holds the beat for at most 3 ms again.
The wait was probably not the cause, though. `grid` looked for only 166 keys in files during 33M records, and for none in the runs below. Each pair ran at the same time on the same six cores, with 5M meters at three times the speed, at a load of about 75.

| `grid`, ms at the median and at p99 | first pair | second, in which both stalled | third |
|---|--:|--:|--:|
| Half a period for every table | 26.6, 48.1 | 33.2, 524 | 27.9, 74.1 |
| Only for tables with versions | 27.2, 48.1 | 33.0, 510 | 27.5, 69.3 |

## Options that were not taken

| option | why not |
|---|---|
| Decide corrections on a worker | The cost on the loop was mostly the filling of slices, which is gone. Deciding takes 27 to 35 ns, and must happen in one step with staging the entry |
| Search in larger batches | A beat has at most a few dozen keys for a partition, spread over thousands of blocks. Even ten beats' keys would share no block, and they would wait |
| Keep decoded blocks in a cache | It would help only a history as short as the benchmark's |
| Checksums for parts of a block, so that less is read | It changes the components' format, for at most the 200 ns of reading |
| Encode the header only for checkpoints | It takes about 15 ns with 30M meters |
| Skip erasure rules by position | They take 10 ns |

## What stands in the way

In merged history, about 200 of the 442 ns are the kernel's copying of whole blocks from the page cache.

The loops have no large item. With 30M meters on six nodes they took 717 ns, of which proposing was 155, sending 90 and applying 71. Flushes took 107, logs 56 and searches 67. That run filled its six cores, so its acknowledgements say nothing.
With 10M meters on three nodes the loops take twice as much a record, since messages, wake-ups and entries do not shrink with the fleet.

Once revisions came from the change log too, the load at 10M meters saved 207,000 records a CPU-second in one run, and 258,000 while it was steady. Its acknowledgements took 25 ms at the median and 67 at p99.
The loops were then 2,235 of its 4,835 ns, and a third of that came after the load, while the last windows closed.
