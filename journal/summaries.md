# Old records answer from summaries

## The problem

The utility's analysts ask about a week: 900 billion records. One of its 640 partitions was loaded at full size into 0.4.0. Every aggregate read every record.

| question, on one partition | warm | bytes asked for | 80 machines, cold (extrapolated) |
|---|--:|--:|--:|
| Sum by feeder | 2.7 s | 1,788 MB | 29 s |
| By hour and district | 6.4 s | 3,603 MB | 58 s |
| Latest per meter | 5.3 s | 3,614 MB | 58 s |
| `max(ts)` | 2.3 s | 1,812 MB | 29 s |

The disks set those times, so no faster kernel helps. Twenty analysts would wait 10 to 20 minutes.

## Options

| option | figures | verdict |
|---|---|---|
| Rewrite queries to matching roll-ups | An hourly roll-up by feeder answered in 0.065 s | Somebody must foresee each grouping, and corrections reach it later than the table |
| Sort by district, feeder and meter | One district 12 times cheaper, one meter 70 times dearer | Helps only filters on that prefix |
| States for each key and hour, in the component | As an ordinary table of `load_kw` alone: 1% more disk, 57 to 94 times faster | Built |

A summary in the component's own file needs nothing from copies, scrubbing, backups, retention or erasure.

## How it is built

- **A summary row looks like a record.** It passes through the same filters, joins and windows, and only the aggregate treats it differently. So there is one planner, `window::SummaryPlan`, for views and ad-hoc queries.
- **The choice is made for each block.** Falling back for one key would read and decode its block anyway. So no row spans two blocks, which adds 2% more rows, and whatever hides a record needs no code of its own.
- **Time is judged by the hour, not by the row.** The first design compared each row's first and last time, which are 3.6 bytes of it. Proving once that an expression is steady through an hour reads one bit a row.
  Local time can run backwards, so the proof also needs the zone's offset to be the same at both ends.
- **Sums of doubles stay exact,** as two doubles. An answer must not change when a merge happens.
- **`AS_OF` looks up once, at the hour's end.** If that row was valid at the hour's start, it held throughout.

## What it gained

These are twelve hours of one partition: 101 million records, loaded by 0.4.0 and summarized after the upgrade. Three nodes shared four cores of a very busy machine.
The three programs took turns, three times. Each cell has the median milliseconds of CPU, the worst in brackets, and then the megabytes from disk. All answers equalled those of 0.4.0.

| question | 0.4.0 | just before | with summaries |
|---|--:|--:|--:|
| Sum by feeder | 171 (172), 367 | 230 (259), 373 | 17 (20), 3.2 |
| By hour and district | 278 (306), 376 | 341 (345), 442 | 16 (22), 2.4 |
| By hour and feeder | 274 (320), 378 | 453 (653), 476 | 61 (105), 3.1 |
| By local day and district | 381 (442), 378 | 484 (616), 490 | 17 (22), 4.6 |
| Top meters | 174 (192), 138 | 217 (235), 314 | 16 (16), 3.9 |
| Latest per meter | 226 (240), 377 | 314 (339), 527 | 23 (26), 5.9 |
| `max(ts)` | 92 (107), 146 | 134 (146), 146 | 2.3 (2.4), 0 |
| Cost by region | 333 (334), 370 | 373 (394), 426 | 13 (14), 2.3 |
| One district | 79 (83), 334 | 111 (115), 311 | 6.6 (6.8), 2.4 |
| One feeder | 20 (22), 9.5 | 28 (32), 9.5 | 7.0 (7.6), 3.1 |
| A thousand meters | 1,470 (1,543), 140 | 309 (313), 79 | 27 (30), 3.9 |
| Tampering, from the records | 91 (100), 21 | 123 (127), 21 | 124 (136), 23 |
| Low voltage, likewise | 1.7 (2.3), 0.2 | 4.0 (4.1), 0.2 | 4.2 (5.5), 0.2 |
| Top records, likewise | 11 (12), 11 | 39 (41), 49 | 43 (59), 28 |
| One meter | 1.9 (2.4), 0.2 | 1.9 (2.0), 0.2 | 1.3 (1.6), 0.5 |

The aim was 30 times less of both. For aggregates of the whole table, the disk's share fell 35 to 160 times. **The processor's fell only 10 to 25 times, and 4.5 by hour and feeder.**
That question has nearly half as many groups as summary rows. In the others, threads' wake-ups and each lane's table of groups are much of what is left. Those should not grow with the span, but the whole week has not been run.
Scans of the records cost what they did just before. That is more than in 0.4.0, which gave a partition one thread.

Writing the six old components again took 62 ns a record on all three nodes together. By the symbols in its profile, summaries were about 7 ns of that.

## Wrong guesses

- **The disk's budget was 3%, and it is 4.9%.** The estimate was 24 bytes a row, and the first build took 36.6. So it kept no summary at all for the benchmark. Scaling the second double of a sum to an integer saved 3 bytes.

  | part of a row | bytes |
  |---|--:|
  | The meter, and five columns that are constant | 10.8 |
  | Count, hour, first and last time | 4.0 |
  | Six statistics of `load_kw` | 10.0 |
  | Seven of `voltage`, at first | 11.3 |
  | `status` | 0.5 |

  Reaching 3% means giving up first and last values, and with them the latest reading of each meter, and also sums of doubles. The limit became 6% instead.
- **A scan was divided by its records.** Twelve lanes on three nodes then each built a table of 20,000 feeders, for 574,000 summary rows in all: 21.6 ms. It is now divided by what it will read.
- **Rows were to be split where `status` changes,** so that outage counts could use them. In the benchmark 3% of readings have another status, which would double the summary. It was not built, and such filters read the records.

## Cold scans

Columns are interleaved in stripes of 384 KiB, so the kernel's read-ahead fetched all of them. `POSIX_FADV_RANDOM` alone had made two of three queries slower. Now a scan also asks for the next page's blocks, in the columns that it has been reading.
By itself, that took the sum by feeder from 373 MB to 141, and one district from 311 to 99.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Summaries

A merge also writes a **summary** into its component. That has a row for each key, less the time, and each hour of UTC. The row has each column's first and last value, count, minimum, maximum and exact sum.
No row spans two blocks, so a scan chooses block by block between summary rows and records. [The reference](../docs/reference/scans.md#summaries) says which queries can use them.

| a block is read as records if | because |
|---|---|
| A column that the query filters or groups by changes within one of its rows | The row stands for records that the query tells apart |
| The query's time range, windows or expressions cut one of its hours | Likewise. Expressions such as `date_trunc` keep order, so comparing the hour's two ends settles that |
| A dimension that the query joins changes within one of its rows' hours | The records join different rows |
| A tombstone or an erasure hides one of its records | The summary still counts that record |
| A sum has over 18 digits, is not finite, or does not fit two doubles exactly | It is not stored |

A summary is kept where its rows stand for at least 48 records on average, and it adds at most 6% to their size or one bit to each.
It is in the component's file, so it is copied, scrubbed, backed up and deleted with that. Every merge makes it anew from the records that survive.

A leader writes the merged components of 0.4.0 and earlier again if a sample shows that they would gain a summary. It starts with the newest, while its node has no other merge due.
