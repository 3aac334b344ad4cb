# Figures from before 0.3.0

The manual gave these until 0.3.0. None was measured on that release, so they are kept here as they stood. They are of 0.2.0 and the commits before it.
The manual still has the methods: [benchmark](../docs/internals/benchmark.md), [jobs](../docs/internals/jobs.md) and [scans](../docs/reference/scans.md).

## The benchmark

All are from six nodes on one 32-core AMD EPYC virtual machine, whose memory was touched once beforehand, at 1.5M records/s unless another
rate is given. Every run was right. Runs of 80 s or less include the nodes' growth from empty, and leave part of their merging undone.

### The cost of a record

`millrace bench grid --seconds 80 --sample-every 5`, three runs of commit 30400c4 on an otherwise idle machine:

| figure | median | range |
|---|---|---|
| Records per server CPU-second | 1.03M | 1.01M to 1.03M |
| The same, in the second half | 1.16M | 1.11M to 1.16M |
| Acknowledgement, p99 | 41 ms | 39 to 44 ms |
| Finals from the watermark, p99 | 122 ms | 115 to 132 ms |
| Finals from the window's end plus lateness, p99 | 1.15 s | 1.14 to 1.15 s |
| Memory of the largest node | 1.78 GB | 1.71 to 1.78 GB |

Of the median run's 972 ns a record, the event loop takes 572, flushes and their copies 125, scans and merges 120, windows 116, and the log 37.

One run each, with the same options on the same machine:

| queries | records per CPU-second | CPU against one query | acknowledgement p99 | finals p99 |
|---|--:|--:|--:|--:|
| `--queries 1` | 1.10M | 1 | 44 ms | 100 ms |
| The 600 of `grid` | As above | 1.07 | | |
| The 600 of `hard` | 384k | 2.9 | 49 ms | 137 ms |

### Ways in, analysts and faults

From here on, each figure is one run of commit 5708a8c. Those in this table have `--server-cores 12 --sample-every 10`, and shared the
machine and its disk with the 20-minute run below, which had cores of its own. Each fault has `--seconds 80 --restart-after 15`.

| options | records per CPU-second | acknowledgement p99 | longest without one | finals p99 | worst final from the window's end plus lateness |
|---|--:|--:|--:|--:|--:|
| `--seconds 50 --via csv` | 740k | 40 ms | 0.05 s | 102 ms | 1.1 s |
| `--seconds 50 --via copy` | 704k | 42 ms | 0.05 s | 91 ms | 1.1 s |
| `--seconds 50 --via http` | 666k | 64 ms | 0.05 s | 105 ms | 1.1 s |
| `--seconds 70 --analysts 8` | 877k | 60 ms | 0.10 s | 115 ms | 1.1 s |
| `--seconds 320 --pause-merges-at 10` | 1.01M | 65 ms | 0.16 s | 165 ms | 1.2 s |
| `--kill-node-at 50` | 957k | 94 ms | 0.48 s | 357 ms | 1.4 s |
| `--pause-node-at 50` | 1.01M | 791 ms | 1.54 s | 892 ms | 2.5 s |
| `--cut-node-at 50` | 983k | 699 ms | 1.45 s | 780 ms | 2.3 s |

Merges were paused for 5 minutes, and were due for the last half of that. No second of that run acknowledged less than 95% of the load. Its slowest
acknowledgements, about 240 ms, came in the 20 s in which they resumed.

### Twenty minutes near the peak

So that 20 minutes fit the disk, all six nodes share **one core**. There the peak is 882k records/s, found while other runs
loaded the other cores. The long run offers 90% of it, and saves 951M records at 971k per CPU-second.

```sh
bench/peak.py --too-much 1300000 --server-cores 1     # printed 8816912
millrace bench grid --server-cores 1 --meters 7935220 --speed 2 --seconds 1200 --sample-every 20 --csv run.csv
```

| figure | result |
|---|---|
| Seconds that saved under 80% of the load | 48 of 1,200; the worst saved 25%. Every 20 s saved at least 97% |
| Acknowledgements | p99 0.48 s, worst 1.1 s |
| Finals from the watermark | p99 1.1 s, worst 1.3 s |
| Components | Rise and fall with each of four rounds of merges. The last three peaks are 4,149, 4,220 and 4,283: each round leaves 64 merged ones |
| Merge backlog | 3.4 GB when a round begins, and none about 100 s later |
| Memory of all nodes | **Not yet level:** its peaks in the four rounds are 4.0, 4.8, 5.5 and 5.7 GB |
| Ad-hoc queries | The slowest took 53 s |
| Bytes a record, once merged | 4.45 |

### The peers

**The ratio below is withdrawn.** Its ClickHouse was Debian's 18.16, of 2018, and a current one is much faster.

Measured on 60 s of the full fleet (88.8M records). The first two rows alternated with [Millrace's runs](#the-cost-of-a-record) on the same idle machine, each
round with a seed of its own. The last three are older, from a machine that was busy with other work, where the first two jobs were 30 to
40% slower. Records per server CPU-second:

| job | median | range | runs |
|---|---|---|---|
| `clickhouse-replicated` | 544k | 512k to 552k | 3 |
| `clickhouse-shared-views` | 1.71M | 1.57M to 1.84M | 3 |
| Best storing and best querying together (calculated) | 425k | | |
| `clickhouse-as-written` (3M records) | 99k | 93k to 113k | 3 |
| `flink-folded` (Flink 2.2) | 212k | 203k to 220k | 2 |
| `flink-as-written` (2M records) | 6.4k | | 1 |

So Millrace does 2.4 times as much as the best stack, in its median run and in its worst.

ClickHouse takes 23.5 bytes a record once merged, with its default LZ4; these 60 s hold only three readings of each meter.

## Awkward jobs

The figures are ns of server CPU for each record, summed over the nodes, from one run each of commit 25f0b52. Nodes and load shared 10 cores of a
32-core AMD EPYC virtual machine **that other work kept busy**. That about doubles them, and runs differ by a third or more, so read them as rough ratios within a table.

### Live feeds

`millrace bench grid --nodes 3 --meters 3000000 --speed 4 --seconds 15`, with the 600 queries and every answer checked. Host load: 20 to 90.
The wide job has 1M meters. The 2,000 feeds each send once a second. One row a request is 5,000 records/s from 200 feeds, with one query.

| job | native | NDJSON | CSV | `COPY` |
|---|--:|--:|--:|--:|
| `grid` | 2,556 | 3,223 | 3,223 | 3,961 |
| Text key | 4,099 | 4,886 | 4,672 | 4,600 |
| Key of four columns | 2,715 | 3,949 | 3,857 | 3,998 |
| 100 more columns | 11,399 | 20,894 | 19,290 | 21,241 |
| A group for every meter | 4,799 | 3,611 | 4,306 | 5,682 |
| One hot group | 3,055 | 3,142 | 3,246 | 3,973 |
| 20% resends | 2,493 | 4,580 | 3,815 | 4,371 |
| 2,000 feeds | 5,023 | 7,173 | 7,086 | 7,141 |
| One row a request | 286,862 | 405,515 | 450,857 | 618,429 |

### Loads of history

An hour's 2 million records through one connection into 6 partitions, with no views, until they are stored and merged. Host load: about 30.

| load | `millrace feed` | NDJSON | JSON array | CSV | CSV in gzip | `COPY` | `INSERT`, 1,000 rows | `executemany` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| In time order | 1,440 | 1,345 | 1,344 | 1,044 | 1,339 | 919 | 7,669 | 27,711 |
| Sorted by meter | 996 | 1,421 | 1,822 | 1,515 | 1,440 | 882 | 6,705 | 40,546 |
| One hot key | 1,311 | 1,838 | 1,970 | 1,342 | 1,671 | 1,375 | 4,812 | 74,205 |
| Sent again, once merged | 1,863 | 4,581 | 4,766 | 2,428 | 2,829 | 2,241 | 19,966 | 34,237 |

### Ways out

Every column of 2 million stored records (200,000 wide ones), or a new view's history with a row for each. Host load: about 30.

| table | `SELECT` | `COPY TO`, CSV | `COPY TO`, binary | `subscribe()` | `/v1/sql` | `/v1/subscribe` |
|---|--:|--:|--:|--:|--:|--:|
| `grid` | 559 | 689 | 498 | 985 | 623 | 637 |
| Text key | 602 | 699 | 544 | 1,300 | 845 | 870 |
| 100 more columns | 9,404 | 6,441 | 5,440 | 1,170 | 8,193 | 847 |

With one row a request, a third of the CPU was system calls, and reading the record under a tenth. Of `executemany`, 41% was system calls
and 12% reading and binding.

## Ad-hoc queries

`bench/scans.py` beside DuckDB 1.5.1 on 6 threads, over a week of 33,600 meters (1.01 billion records). The other two commands load half an hour of
a million meters, and a tenth of the week with DuckDB on 24 threads.

Rates are millions of the table's rows per CPU-second, over all three nodes, whether or not a query reads them all. Each
is the median of three warm runs, on an otherwise idle 32-core AMD EPYC virtual machine. Times are elapsed milliseconds; a
cold run is one with the files dropped from the page cache. The last two columns are ratios from the other two commands.

| query | Millrace | DuckDB | ratio | Millrace warm | cold | DuckDB warm | cold | many meters | a tenth, 24 threads |
|---|---|---|---|---|---|---|---|---|---|
| sum by feeder | 343 | 199 | 1.72 | 159 | 940 | 851 | 2994 | 0.93 | 1.85 |
| filtered count | 237 | 146 | 1.62 | 226 | 1056 | 1163 | 3525 | 1.87 | 2.27 |
| hourly by district | 122 | 41 | 2.95 | 456 | 1030 | 4109 | 6289 | 2.46 | 4.38 |
| top meters | 318 | 296 | 1.07 | 174 | 755 | 572 | 2711 | 1.26 | 1.23 |
| totals | 251 | 72 | 3.47 | 215 | 1037 | 2341 | 4390 | 3.78 | 4.46 |
| by two texts | 140 | 32 | 4.38 | 377 | 1138 | 5304 | 7005 | 4.07 | 5.42 |
| text filter | 403 | 169 | 2.38 | 138 | 630 | 1002 | 3575 | 2.76 | 2.52 |
| distinct meters | 302 | 326 | 0.93 | 180 | 1198 | 522 | 2683 | 1.04 | 1.07 |
| histogram | 160 | 58 | 2.78 | 339 | 626 | 2938 | 4117 | 2.64 | 3.87 |
| peak records | 5,159 | 99 | 52.04 | 26 | 99 | 1718 | 4808 | 11.96 | 19.25 |
| join | 147 | 73 | 2.02 | 365 | 1171 | 2331 | 4371 | 1.31 | 2.57 |
| voltage spread | 154 | 45 | 3.40 | 346 | 799 | 3736 | 4793 | 1.28 | 3.14 |
| latest per meter | 214 | 11 | 18.75 | 254 | 1155 | 14840 | 15944 | 7.48 | 19.56 |
| steps in a district | 504 | 641 | 0.79 | 114 | 786 | 274 | 1316 | 0.57 | 1.57 |
| moving sum in a district | 521 | 262 | 1.99 | 109 | 770 | 686 | 1907 | 0.95 | 3.32 |
| one day | 1,321 | 226 | 5.86 | 45 | 184 | 751 | 3663 | | 5.15 |
| one meter | 469,467 | 38,006 | 12.35 | 2 | 6 | 9 | 154 | 2.15 | 6.21 |
| **geometric mean** | | | **3.29** | | | | | **2.06** | **3.60** |

Without the three largest ratios, the week's mean is 2.2. A query takes 24 threads on the nodes, so its elapsed time is not
comparable with DuckDB's on 6. DuckDB takes less CPU on 6 threads than on 24. Against 6, Millrace is slower on two of the
week's queries and on three with many meters; against 24, on none at a tenth of the week.

From a tenth of the week to all of it, every rate but those of the two window queries rises, and those fall by a tenth at
most. A node's peak memory over all the queries goes from 362 to 483 MB. Three nodes that each hold the whole week, in 900
components, answer from every partition 0.7 s after a cold start. With the smaller tables that took 3.2 to 4.5 s.

### Size

| bytes a record, in one copy | Millrace | DuckDB | ClickHouse 18.16 |
|---|---|---|---|
| A week of 33,600 meters | 3.59 | 6.47 | |
| A week of 3,000 meters | 3.66 | 6.55 | 5.35 |
| Half an hour of a million meters | 6.58 | 9.34 | |

`--clickhouse` adds the last column: one sorted part, of the narrowest integer types, under Zstandard at level 9. That version
is old, and lacks the delta codecs of newer ones.

Retention holds disk use level. In `millrace bench grid --meters 1000000 --nodes 3 --queries 1 --seconds 2100 --retention 900`,
the three nodes' components swing between 1.0 and 1.6 GiB every ten minutes once records expire, as a bucket fills and is
merged. With the logs, the last two peaks are 4.0 and 4.1 GiB.

### Fields of jsonb

On disk, up to 31 frequent fields of each block are columns of their own, nested ones too, and numbers are stored as numbers.
Ad-hoc queries read one alone through `->` and `->>` with constant keys, or `#>` and `#>>` with a constant path of plain names.
These are nanoseconds of CPU a row, for 3 million rows with four fields, on a busy machine:

| query | declared column | field |
|---|---|---|
| Group by a text with 3 values | 4.3 | 8.3 |
| Average of `::int` | 2.7 | 5.7 |
| Sum of `::numeric(9,3)` | 4.3 | 7.3 |
| Filter on a nested `::float8` | 8.3 | 12.7 |
| Sum of `::numeric`, without a precision | | 109 |
| The whole value | | 245 |

So give a cast to `numeric` a precision and scale. Views, and queries over records that are still in memory, parse each value.

### 900 billion records on 80 machines (extrapolated)

These are calculated from the rates with many meters, not measured. They assume 8 cores a machine, which is also the
most that one query uses on a node.

| query over the whole week | rate | CPU | elapsed, if the disks keep up |
|---|---|---|---|
| Sum by feeder | 156M | 5,800 s | 9 s |
| Hourly by district | 78M | 11,500 s | 18 s |
| Top meters | 92M | 9,800 s | 15 s |

At 4.5 to 6.6 bytes a record each machine leads 51 to 74 GB, so a cold query that read every column would take 25 to 37 s at
2 GB/s. A query over one hour takes 1/168 of these times. One meter's week reads one partition.
