# Figures of 0.3.0

The manual gave these until 0.6. They are of 0.3.0 or the commits just before it, and are kept here as they stood. The machine is an otherwise idle 32-core AMD EPYC virtual machine, unless a section names another.
The manual still has the methods, for the [benchmark](../docs/internals/benchmark.md) and for [queries](../docs/internals/queries.md#against-duckdb). [Another entry](figures-of-0.2.0.md) has the figures before these.

## More figures

These are **single runs** of commit 992422b on the same kind of machine, with its memory touched beforehand, and with `--seconds 60` unless it says otherwise. Every run was right.

| options | records per server CPU-second | 0.2.0 | acknowledgement p99, ms | 0.2.0 | finals from the watermark p99, ms | 0.2.0 |
|---|--:|--:|--:|--:|--:|--:|
| `--hot-keys` | 1.36M | | 43 | | 112 | |
| `--analysts 8` | 1.05M | 946k | 59 | 45 | 178 | 103 |
| `--via csv` † | 902k | 742k | 71 | 57 | 106 | 127 |
| `--via copy` † | 782k | 667k | 70 | 94 | 101 | 117 |
| `--via http` † | 774k | 646k | 100 | 68 | 110 | 131 |
| `--seconds 660 --meters 20000000 --speed 1.5` | 1.21M | | 65 | | 129 | |

† The two releases ran at the same time, each on 16 cores, and shared the disk.

- **The long run** sends 1.5M records/s for 11 minutes, and every record is merged before its CPU stops counting, those of a full bucket too. So it is the figure to size a cluster by.
  The other rows merged only a third of their records. A minute without
  merges took 710 to 750 ns a record, and the dearest with them 970. The worst acknowledgement took 274 ms. The nodes together held 7.0 GB after two minutes, and 8.2 GB at the end.
- **Text is 1.2 times 0.2.0,** and the target was twice.
- **Eight analysts** ask at the same moment, about recent records. They were answered in 100 ms at the median and 254 at p99, against 87 and 184 for 0.2.0, and they take acknowledgements past
  the target of 50 ms. One analyst is answered in 21 ms at the median.

| | 0.3.0 | 0.2.0 |
|---|--:|--:|
| Bytes that the disk was given for a record, over all replicas, in 60 s | 130 | 143 |
| The same in the long run, of which the logs were 66 | 129 | |
| Bytes a record in one copy, after the long run | 4.95 | |
| An idle node of `millrace up`: memory | 29 MB | 27 MB |
| And its share of a core | 0.28% | 0.25% |
| The peak of six nodes that share one core, in records/s | 2.56M | 2.14M |

The peak is from `bench/peak.py --too-much 3200000 --server-cores 1`, at commit 47367a4, with both releases at the same time. The next rates that were tried, about 6% higher, ended over a second late.

## A long run near the peak

So that 20 minutes fit the disk, all six nodes share one core. Find the peak there, and offer 90% of it:

```sh
bench/peak.py --too-much 3200000 --server-cores 1
millrace bench grid --server-cores 1 --meters METERS --speed 2 --seconds 1200 --sample-every 20 --csv run.csv
```

`METERS` is 90% of the number that the first command prints. Give it 60 GB of disk, and raise `--seconds` of the search: a short run has paid for no merge,
so its peak may not last. No such run has been completed since 0.2.0.

## A fault under heavy load

Single runs of commit a92912d, with `--server-cores 4 --node-arg=--memory=4GiB --speed 3.34 --seconds 40 --sample-every 20`, which is 5M records/s.
The fault comes after 20 s and lasts 10. The two shared an otherwise idle 32-core machine and its disk, and started 45 s apart. Both were right.

| a node is | longest gap in acknowledgements (limit 2 s) | worst acknowledgement (2 s) | worst final, from the watermark (5 s) | from the window's end plus lateness (5 s) |
|---|--:|--:|--:|--:|
| Killed | 0.6 s | **2.01 s** | 1.1 s | 3.2 s |
| Paused | 1.6 s | 1.89 s | 0.7 s | 2.0 s |

## Merges held for five minutes

In one run of a92912d on the same machine, with `--pause-merges-at 5 --pause-merges-seconds 300 --seconds 305 --sample-every 20`, acknowledgements took 25 ms at the median,
**58 ms** at p99, where the limit is 50, and 136 ms at worst. Every second saved at least 95% of the 1.5M records offered, the worst final took 126 ms, and the run was right.

## Overload

| options | what happens |
|---|---|
| `--burst-at S --burst-seconds N --burst-factor F` | Event time runs F times as fast for N seconds |
| `--outage-at S --outage-seconds N` | Every second feed sends nothing for N seconds, and then all that it owes |
| `--hold-at S --hold-seconds N` | One more feed opens, sends nothing, and closes after N seconds |
| `--resend-at S --resend-event-seconds N` | The first N seconds of event time are [resent](../docs/guide/feeds.md#resending) in time order, beside the live feeds |

Outages and holds set `feed_timeout = 'never'`. `--speed` turns a short run into a long outage: 100 s at `--speed 9` are 15 minutes.

`bench/overload.py --peak RATE` runs each case, also with a node that dies and returns empty, and says which limits were kept. These are single runs of
commit 520e49b on an otherwise idle 32-core AMD EPYC virtual machine, with 600 views. Every answer was right, and no election came without a fault. **Bold** figures miss their limit.

| burst | offered | saved, until the backlog was gone | least share over greatest (limit 0.8) | worst final, from the watermark (5 s) |
|---|--:|--:|--:|--:|
| 3M meters, three nodes on one core | 4.2M/s | 3.4M/s | 0.98 | 3.8 s |
| | 8.4M/s | 3.4M/s | 0.89 | 4.9 s |
| | 21M/s | 3.4M/s | 0.90 | **5.5 s** |
| The same with `--memory=300MiB`, of which a node took 289 | 8.4M/s | 1.2M/s | 0.91 | 1.5 s |
| 30M meters, six nodes on four cores | 12M/s | 9.8M/s | 0.97 | 2.3 s |
| | 24M/s | 13.3M/s | 1.0 | 3.0 s |
| | 60M/s | 11.1M/s | 0.98 | 2.8 s |

The bursts are 8 minutes of event time with 3M meters, 4 with little memory, and 2 with 30M. They end before most of their flushes and merges, so their rates are no steady peak, which was not measured.

| 1M meters at `--speed 9`, three nodes on one core | result | worst final | if a node dies and returns empty: under half the rate for |
|---|---|--:|--:|
| Half of the feeds return with 15 minutes | Answered in 0.2 s, and drained at 2.5M/s. Live feeds wait up to **1.03 s** | **5.5 s** | 2 s |
| A feed holds the watermark for 15 minutes | | 3.7 s | 2 s |
| 100 s of merged records are resent | 740 ns each, where a new one takes 1,140 at that low rate | 3.2 s | 1 s |

These are single runs of commit a92912d with 30M meters and six nodes on four cores, from `bench/overload.py --setting full --peak 6000000 --stall-minutes 3`.
The stalls are only 3 minutes of event time at `--speed 2`, since 15 need about 85 GB of disk. That peak is assumed. Every run was right, and no election came without a fault.

| 30M meters | result | worst final |
|---|---|--:|
| Half of the feeds return with 3 minutes | Answered in 0.3 s, and drained at 6.8M/s. Live feeds wait up to **3.8 s**, where the limit is 1 s | 3.0 s |
| A minute of event time at 24M/s with `--memory=1024MiB`, of which a node took 862 ‡ | 9.2M/s saved, and the least share is 0.89 of the greatest | 3.5 s |
| Two minutes at 24M/s, in which a node dies and returns empty ‡ | 9.1M/s saved, and under half the rate for 3 s | 2.2 s |

In one run each of commit 2c15bd73, with the disk to itself, the worst final took 1.6 s after a hold, and **6.2 s** beside a resend. Both were right, and the resend had three elections without a fault.

‡ These two shared the disk, and started 35 s apart.

**15M records/s for a minute on 12 cores misses its limit,** which is to acknowledge them within 2 s. In one run of a92912d with
`--server-cores 12 --burst-at 5 --burst-seconds 60 --seconds 66`, the worst acknowledgement took **76 s** and the worst final **7.4 s**. It was right, and had no election.
The nodes kept up for the first seconds, and then swung between 1M/s and 18M/s, for 6.7M/s in all. All six shared one disk, which may have set that rate.

On six separate machines of one core, with TLS and a network that uses those cores, the peak is about 3.1M records/s. One run each at 9581836, both right and without an election:

| case | result | worst final |
|---|---|--:|
| 10M meters at 12M/s | 3.5M/s saved, and the least share is 0.9 of the greatest | **12.7 s** |
| Half of the feeds of 2M meters return with 15 minutes, at `--speed 12` | Answered in 0.5 s, and drained at **2.0M/s**, where 80% of the peak is the limit. Live feeds wait up to **3.9 s** | **6.7 s** |

## The peers

`bench/compare.py` runs Millrace and then each peer on the same seed, three times over, and prints medians and ranges.

```sh
apt-get install npm python3-numpy
bench/compare.py                    # The yardstick. Installs ClickHouse under build/ on first use
micromamba create -y -p ./flink -c conda-forge apache-flink-libraries openjdk=17
bench/compare.py --flink ./flink --jobs flink-folded flink-as-written clickhouse-as-written
```

No peer does the whole job, so the yardstick is the best storing run and the best querying run added together. Every
difference favours the peers: they get no resends and no wrong clocks, integers in place of decimals, floats and text,
batches of a million rows, and no subscribers or analysts.

| job | what it does | what it leaves out |
|---|---|---|
| `clickhouse-stored` | Stores one copy of the records. Merges count | Replicas, syncs, the network, record identity, queries |
| `clickhouse-shared-views` | Keeps the panes for all 600 views in 4 materialized views, folded by hand | Storing records, assembling windows, finals |
| `clickhouse-as-written` | Keeps panes in 600 materialized views | The same |
| `flink-folded` | Two sets of panes and one wide query for each grouping and size, folded by hand | Storing, checkpoints, filtering and sending each view's rows |
| `flink-as-written` | The 600 queries in one job, stopped after a minute | Storing, checkpoints, sending rows |

ClickHouse is 26.7, as chDB, its makers' embedded build. It runs inside the script and reads its batches from files.

Three runs of commit 47367a4 on the idle machine, each of 60 s of the full fleet. Medians, with ranges:

| job | records per CPU-second | bytes a record, in one copy |
|---|---|--:|
| Millrace 0.3.0, the whole job with three replicas | 1.38M (1.33M to 1.39M) | 15.0 |
| `clickhouse-stored` | 1.52M (1.52M to 1.65M) | 17.7 |
| `clickhouse-shared-views` | 2.57M (2.03M to 2.85M) | |
| The yardstick, calculated from those two for each run | 956k (909k to 993k) | |

**0.3.0 does 1.40 times the yardstick** (1.39 to 1.52). The target was 3. No peer has been run beside 0.4.0, nor Flink and the views as written beside 0.3.0.

## Against DuckDB

`bench/scans.py` loads the same meter readings into three local nodes and into DuckDB 1.5.1, sorted there by meter and
time. It runs the queries of `bench/scans.sql` on both, and checks that the answers agree.

```
bench/scans.py --duckdb PATH --duckdb-threads 6 --runs 3 --work A --meters 33600   # a week: 1.01 billion records
bench/scans.py --duckdb PATH --duckdb-threads 6 --runs 3 --work B --meters 1000000 --seconds 1800  # many meters: 90 million
bench/scans.py --duckdb PATH --runs 3 --work C --meters 3360                       # a tenth, with 24 threads
```

Rates are millions of the table's rows per CPU-second, over all three nodes, whether or not a query reads them all. Each
is the median of the warm runs. Times are elapsed milliseconds; a cold run is one with the files dropped from the page cache.

A query takes 24 threads on the nodes, so its elapsed time is not comparable with DuckDB's on 6. DuckDB takes less CPU on 6 threads than on 24.

These are from the second command, on an otherwise idle 32-core AMD EPYC virtual machine, at commit 992422b, just before 0.3.0. 0.2.0 loaded the same records, and read them just afterwards.

| query | Millrace | 0.2.0 | DuckDB | Millrace warm | cold | DuckDB warm | cold |
|---|--:|--:|--:|--:|--:|--:|--:|
| sum by feeder | 174 | 155 | 194 | 32 | 146 | 79 | 353 |
| filtered count | 191 | 177 | 137 | 28 | 171 | 110 | 414 |
| hourly by district | 84 | 78 | 36 | 62 | 232 | 416 | 690 |
| top meters | 98 | 96 | 82 | 52 | 258 | 187 | 464 |
| totals | 204 | 199 | 75 | 28 | 204 | 201 | 450 |
| by two texts | 87 | 87 | 25 | 59 | 205 | 603 | 852 |
| text filter | 252 | 235 | 99 | 25 | 125 | 154 | 320 |
| distinct meters | 136 | 126 | 161 | 39 | 284 | 95 | 363 |
| histogram | 149 | 143 | 63 | 36 | 89 | 239 | 355 |
| peak records | 726 | 703 | 93 | 15 | 96 | 163 | 538 |
| join | 90 | 84 | 73 | 58 | 169 | 209 | 382 |
| voltage spread | 63 | 60 | 47 | 83 | 168 | 322 | 449 |
| latest per meter | 79 | 73 | 10 | 151 | 362 | 1,509 | 1,798 |
| steps in a district | 121 | 115 | 223 | 42 | 321 | 72 | 518 |
| moving sum in a district | 119 | 118 | 118 | 42 | 342 | 141 | 591 |
| one day, which has no records here | 25,538 | 21,621 | 68,062 | 2 | 3 | 1 | 1 |
| one meter | 50,065 | 41,851 | 21,770 | 2 | 5 | 2 | 18 |

By the geometric mean, Millrace's rate is **1.7 times DuckDB's**, and it is the slower on four queries. It is level with 0.2.0: a little higher in the table, but DuckDB
was slower too during 0.2.0's turn, which gave 1.8. The week has not been run since 0.2.0; the journal has [0.2.0's](figures-of-0.2.0.md#ad-hoc-queries).
[The benchmark](#more-figures) has queries over recent records, under load.

`bench/week.py --work DIR` measures [summaries](../docs/reference/scans.md#summaries) on one partition of the utility's week, and `--hours 12` makes that smaller. The journal has [figures](summaries.md#what-it-gained).

### Size

The script also prints the bytes of a record in one copy: above, 7.30 for Millrace, 7.33 for 0.2.0 and 9.36 for DuckDB. `--clickhouse` adds ClickHouse's: one sorted part, of the narrowest integer types,
under Zstandard at level 9.

Retention holds disk use level: once records expire, components grow and shrink as each bucket fills and is merged. To see it, run
`millrace bench grid --meters 1000000 --nodes 3 --queries 1 --seconds 2100 --retention 900`.
