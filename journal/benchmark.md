# The benchmark's design

Figures here are from a 32-core virtual machine that was running other work at a load of 35 to 85, so they are rough.

## Checking after the load, not during it

A checker that follows the load competes with the servers for caches and memory, and has to be told of every record. So every
reading is a pure function of the seed, the meter and the time it is due, and the checker generates them all again once the
servers have stopped. Subscribers keep only their finals' rows (3 million for 75 s at the full rate).

It still has to know which records were saved. A bitmap of outcomes would do on one machine, but with the load spread over many,
each would need the others' bitmaps. Instead, wrong clocks belong to meters and are far from any boundary (at most 5 minutes
ahead, or at least a day out), and the table is sealed before the first record. Then every outcome can be predicted, each sender
only has to confirm its own, and any machine can check any view. A surprise is recorded, used in the recomputation, and fails the run.

The first checker kept one row list per district over columns in arrival order. Its hash updates missed the cache on every column
and were 41% of the whole process's profile. Each district now has columns of its own. At 30M meters, checking took 0.13 to 0.5 s
per million records before; at 6M meters it takes 0.06 to 0.19 s after. The fleets and the machine's load differ, so this is only a hint.

The generator first looked up a transformer's feeder in a table of 1.2M entries, which was 73% of `millrace gen`. A table per 32
transformers and one comparison took 7.2M records from 1.8 s to 1.0 s. Under load that table still missed the cache twice in a row, for 34% of the
generator's CPU. It is now a bitmap, and meters are looked up in a loop of their own, so that the misses overlap.

## What it found

`hard` was wrong on its first run: a view whose filters on one column contradict each other (`district_id = 23 AND district_id = 25`)
published rows. Nobody would have written that query by hand. Contradictions stay in the grammar.

The first run at the full rate was right, and showed acknowledgements stalling for a second whenever a new time slice opened: 14% of
all CPU was the kernel zeroing fresh pages.

## A wrong guess

Event time is shifted into the past, and retention goes by the wall clock. With `retention = '2 minutes'` every record came back
`expired`. `--retention` now adds the shift.

## Folding for Flink

| hand-folded job, 60 s of the full fleet | records per CPU-second |
|---|---|
| Feeder and substation queries over the same panes | 80k |
| Substations rolled up into panes of their own | 141k |
| And 16 GB of managed memory in place of 1 GB | 203k, 220k |

When two queries have the same `HOP` over the same input, the planner shares that operator and no longer slices: it copies each pane
row into every window. With little managed memory, the local aggregation's buffer is flushed before 21,000 feeders repeat. What
remains is mostly the source threads serializing each row once for each of three groupings.

A narrower job, with one grouping of 1,300 feeders and four aggregates, had reached 959k. To find the gap, on 60 s of 10M meters at a host load of 40 to 80:

| job | records per CPU-second | with memory touched first, in huge pages |
|---|--:|--:|
| The source alone | 2.74M | |
| One grouping, 4 aggregates | 374k | 557k |
| One grouping, 13 aggregates | 358k | |
| The whole job | 155k | 174k |
| The whole job, from one set of panes by feeder and tariff | | 181k |

So the aggregates hardly matter. The busy machine and first touch of memory explain the gap for one grouping, and the whole job costs three times that. One set of
panes gains nothing that stands out from the noise, so only the memory settings were kept.

Grouping ClickHouse's feeder panes by feeder alone, without substation and district, changed nothing (1.06M, then 1.09M).

## Measuring 0.2.0

These figures are from a machine that ran nothing but the benchmark. Three runs of `grid --seconds 80` each, in turn, gave 694k records per CPU-second (656k to 704k) for
commit 9328470 and 1.03M for 30400c4. Each has its own generator. In the median runs, the event loop went from 792 ns a record to 572, windows from 339 to 116, and the log
from 100 to 37. Acknowledgements' p99 went from 89 ms to 41.

Scans and merges together rose from 54 ns to 120, nearly all of it booked as scans. Runs of 50 s book 22 to scans and 73 to merges, and runs of 80 s book 112 and 8.
So the rise is probably the merges at the end of a run, which count as scans once a tree is behind, and not the analyst. No profile confirmed that.

**A long run has to fit the disk.** Until its ten minutes close, a record takes 45 bytes in three copies, so a minute at 10M/s takes 27 GB. Retention does not help, since
hourly windows keep the records. The 20-minute run therefore has one server core, and twice the speed, for four rounds of merges. That is harsh, as event loops
wait for the core behind flushes and merges. Most of its 48 bad seconds fall on multiples of 10 s or within a round of merges. Whether they remain with cores to spare is unmeasured.

**Short runs misjudge the peak both ways.** On one core of a machine whose memory had not been touched, 44% of a profile 20 s into the load was the kernel zeroing pages.
On 12 cores, 11M/s held for 15 s, before any slice was flushed, and the whole run averaged 7.2M/s. `bench/peak.py` runs 80 s of event time for that reason, and still sees no merge under load.

**The burst found a cliff.** The expected limit was the six event loops, at about 450 ns a record. But in a 5 s profile of the 11.25M/s run, flushes had 42% of the 12 cores
(17 points of it `Column::take`), event loops 30% and workers 25%. And late in the minute-long burst's backlog, 12 busy cores saved 2.4M/s. Over that run `intake` cost 149 ns a
record, where other native runs have under 2, and components reached 3,268. The likely cause is that feeds drift minutes of event time apart, so slices are flushed while the slowest still
owe them records, which are then looked up on disk. That is neither confirmed nor fixed.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The workload

| part | what it is |
|---|---|
| Records | `meter_id bigint, ts timestamptz, transformer_id int, feeder_id int, substation_id int, district_id int, tariff text, load_kw numeric(9,3), voltage double precision, status text`, keyed by `(meter_id, ts)` |
| Fleet | 30M meters with scattered 40-bit ids, each reporting every 20 s with up to 0.5 s of jitter, stamped to the millisecond. 1.2M transformers, 21,000 feeders (the largest 10 times the mean), 3,000 substations, 60 uneven districts |
| Values | Load is a noisy walk for each meter, in whole watts. Voltage has one decimal. 0.5% of loads, 1% of voltages and 3% of tariffs are NULL. Outages take out whole feeders for two minutes |
| Delivery | 40 uneven feeds, each with meters from all over the grid, each sending every 100 ms. 5% of records are up to 30 s late, and 1% are sent twice. One meter in 1,000 has a wrong clock: minutes ahead (saved), days behind (saved late) or years ahead (`future`) |
| Subscribers | 400 HTTP connections with `emit=all`, which between them follow every view |
| Analysts | One ad-hoc query every 5 s, over the last 30 s to 10 minutes |

`grid` has 600 views, no two alike. `millrace gen --format sql` prints them.

| views | what | windows |
|---|---|---|
| 10 | Load per feeder, over the whole grid | 5 minutes, every 10 s |
| 300 | Load or voltage per feeder, within a district | 1 to 15 minutes, every 10 s |
| 100 | Per substation or tariff: 10 over the whole grid, 90 within a district | 1 to 15 minutes, every 10 s |
| 100 | Alarms per feeder, each with its own threshold: half in `WHERE`, half in `HAVING` | 1 minute, every 10 s |
| 60 | Outage readings in a district | Each hour |
| 30 | Per transformer or meter within a district, with `HAVING` | Each minute |

`mixed` has views as 400 people might each have written them, drawn from the seed. They overlap, but follow no template: about 50
groupings, some on expressions such as `floor(load_kw / 5)`, slides of 5 s to 5 minutes, sizes of up to an hour, and filters on text and
on expressions. One aggregate in ten has `FILTER`, and one view in twenty a `count(DISTINCT ...)`. Views with fine groups are mostly
confined to an area, or to readings that show trouble.

`hard` draws its views at random. Each has one to three filters (equality, ranges, lists and remainders, on any column
but the key), up to two grouping keys, one to three of count, sum, avg, min and max, a `HAVING` one time in four, a slide of
5 to 60 s and a size of up to 6 minutes. Views that group by feeder or substation are confined to one district.

`hub` has `grid`'s rate and views, as a utility really has them. Readings carry only `meter_id`, and each view joins a colocated topology with a row for every meter, and a small table of feeders.
Roll-ups by feeder are stacked by hour, day and month. The run first loads `--history-seconds` of readings, ten minutes by default, which earn and cost nothing.
Much of that is still as it was flushed when the load begins. `--merged-history` waits until the nodes have merged it, which takes over two minutes, and makes a correction's search as dear as in an older table. Then the past keeps changing:

| change | how often |
|---|---|
| A reading comes behind the watermark, by up to the history's length | 2% of them |
| A reading gets a second version, up to that long after the first | 1% |
| A meter moves: backdated within the history, on time, or up to a minute ahead, a third each | 40 a second |
| A feeder moves to another substation and district, on time | Every 30 s |
| A meter is erased | Every second |

One subscriber in seven uses `emit=changes`. The checker compares each subscriber's last word on the windows that end in the run, and the totals of the table and of each roll-up. It does not check the analysts' answers.

### The method

- **Load is open-loop.** A request is due every 100 ms whether or not earlier ones were answered, and its delay counts from
  then. Each native feed has connections of its own, with up to 16 requests in flight. HTTP and `COPY` feeds send one at a time.
- **Event time lies in the past,** and an hour ends a third of the way through, so hourly views publish too.
- **CPU** counts from the first request until the last final is out and the nodes have gone quiet, or 35 s have passed.
  Syncs are on. With 16 cores or more, the nodes are pinned to one half and the load to the other.
- **Finals are timed at the subscriber,** twice: from the watermark reaching the window's end, which is polled every 20 ms
  and taken at its earliest possible moment, and from the window's end plus the lateness. The first finals come 40 s of event
  time into a run. Those that the end of the load lets out are checked but not timed.
- **The checker** (`src/grid/check`) runs after the load. It generates the records again and adds them up in plain hash
  maps, with none of the server's expression, window or format code. It requires that:
  - each record had the outcome that its meter's clock calls for;
  - each view's finals came once each and in order, with none missing, also when a subscriber moved to another node;
  - their rows equal the recomputation, to 1 part in 10^14. A run of over 5 minutes of event time compares the rows of one
    window in `sample_every` for each view, and of all hourly ones. With `--check-views N`, only one view in N is checked for its rows and for missing finals;
  - the last revision of each such window counts nothing that its final lacks, unless the view has `HAVING` or the load is `hub`;
  - the table's counts and sums per district and tariff are those of the saved records;
  - each value that an analyst was told lies between the answer over the records acknowledged before the question and the
    answer over all that were sent before the reply. About a dozen questions are checked, but not their averages.

  It does not check provisional rows, nor the last two if the table has a retention.

### The figures

| name | meaning |
|---|---|
| `records_per_cpu_second` | Distinct saved records over all server CPU. Resends and records set aside earn nothing |
| `steady_records_per_cpu_second` | The same for the second half of the load alone |
| `views_ns_per_record` | Workers' CPU in panes and windows: the sum of `pane`, `revision` and the slices' part of `scan` |
| `merge_ns_per_record`, `loop_ns_per_record`, ... | Server CPU by kind of work. `merge` includes the first touch of memory, while a node grows |
| `analyst_ns_per_record`, `analyst_cpu_seconds` | The part that went into scans. Besides the analysts', those are merges that have fallen behind and views' reads of stored records |
| `records_per_second`, `worst_second_share` | What was saved, and the least share of the offered load acknowledged in any second |
| `feed_share_min`, `feed_share_max` | Of what a feed was to send, the part that was acknowledged when the load was due to end. Past the peak, their distance shows how evenly feeds are slowed |
| `ack_p50_ms`, `ack_p99_ms`, `ack_max_ms` | From due to acknowledged, weighted by records |
| `backlog_seconds`, `backlog_records_per_second`, `backlog_worst_records_per_second` | From a burst's beginning, or an outage's end, to the last acknowledgement that took over a second: its length, what all feeds had acknowledged in it, and the least in any 5 s |
| `backlog_first_ack_ms`, `live_ack_p99_ms`, `live_ack_max_ms` | After an outage: how soon the feeds that return are first answered. And the delays of those that stayed |
| `resend_records_per_second`, `resend_ns_per_record`, `new_ns_per_record` | A resend's rate, the server CPU that it added to that of the 10 s before it, and the rest of the run's CPU for each saved record |
| `ack_gap_max_ms` | The longest time in which no request was completed |
| `final_p99_ms`, `final_max_ms` | From the watermark |
| `final_from_due_p99_ms`, `final_from_due_max_ms` | From the window's end plus the lateness. About 0.9 s of it is the rule for a feed's progress |
| `restated_p99_ms`, `restated_max_ms` | In `hub`, one more meter in each district sends a late reading every second. This is from when that was due until a subscriber of changes had it in a count by feeder. `restated_whole_` is for `emit=all` |
| `history_components` | In `hub`, the files of one copy of the table when the load begins |
| `statement_p99_ms`, `load_topology_seconds`, `load_history_seconds` | In `hub`, from due to done for moves and erasures, and the loads before the run |
| `revisions`, `revision_gap_p50_ms`, `revision_gap_p99_ms` | The provisional windows that subscribers got, and the time between two revisions of a view. A view whose rows have not changed gets none |
| `scans_per_record`, `pane_sets_suspended` | How often views read each saved record, and how many sets were suspended. A run that suspends any has not carried the load |
| `bytes_per_record` | Of one replica's components. Null if the run was too small for any to be written |
| `merges_per_record` | Bytes merged for each byte flushed. The feeds end ten seconds at a time, so that the last slices are flushed and merged as in a long run |
| `sent_bytes_per_record`, `written_bytes_per_record` | What all nodes send to each other, and write to their disks. A merge counts with the size of its inputs |
| `create_views_seconds` | To create the views, one by one |
| `merge_backlog_bytes`, `unpaid_merge_bytes` | Merge work owed when the load ended, and still owed when CPU stopped counting |
| `peak_rss_bytes` | Of the largest node |
| `windows_checked`, `windows_wrong`, `outcomes_wrong`, `answers_checked`, `answers_wrong`, `right` | The checker's verdict |

`--csv FILE` writes rate, CPU, delays, components, backlog and memory for each second. `--metrics FILE` writes the nodes' counters.

### Late records

`--late-percent P --late-seconds N`, of `bench` and `gen`, holds that share of the readings back until up to N seconds after the watermark has passed them. Those that would come after the run's end are never sent,
so use `--speed` to cover more event time than N. The checker compares each subscriber's last word on a window with all records, after 40 s without a restatement.
It skips a window before `restate_within` whose last word was `changed`, and does not compare first finals that were restated.
In every run a few meters' clocks are days behind. Their readings are saved and counted in the table's check, but the windows from before the run that they restate are not compared.
