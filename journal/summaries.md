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
