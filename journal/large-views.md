# A group for each of thirty million meters

The alarm that a utility asks for first is on meters that went silent:

```sql
SELECT window_end, meter_id, max(ts) FROM HOP(readings, ts, INTERVAL '1 minute', INTERVAL '1 hour')
GROUP BY 1, 2 HAVING max(ts) < window_end - INTERVAL '2 minutes'
```

Sharding was meant to make that a matter of the cluster's memory. It was run beside the grid's 600 views and 1.5M records/s, on six nodes of 7 GiB, and failed within three minutes.
The set was suspended, its subscriber's node recomputed it, each record was scanned ten times, and the grid's own finals were 145 s late. The host's load was 100, which made that worse; the memory does not depend on it.

## Where the bytes were

A pane for each minute has a cell for each meter. For an hour, calculated:

| bytes for each meter | every pane whole | thinned |
|---|--:|--:|
| Sealed panes: 4 for the group and 8 for the state | 720 | 24 to 36 |
| The slider's suffixes, and its sums | 180 | 12 |
| The table of groups, and their keys | 36 | 36 |
| Open panes, for 30 s of lateness | 24 | 24 |
| Scratch, and the assemblers' lists | 12 | 12 |
| **On the merger** | **970** | **108 to 120** |
| Three packed copies, at 8.5 a cell | 1,530 | 50 to 75 |

Measured on the mergers: 107 to 135, level from the third minute on.

## Options

| | |
|---|---|
| Pack sealed panes by group number, without keys | 3.3 bytes a cell for a time, so 200 a meter and copy. It would serve sums too, but still grows with the window. Not built |
| Read the pane that leaves from the table again | Doubles the scans, and serves only states that subtract, which a maximum does not |
| **Thin the panes** | Chosen. A cell that changes nothing in the sum of the later panes is of no use to any later window. It is the monotonic queue of sliding maxima, done in bulk |

For `max(ts)` and `last()` one cell a meter is left, however long the window. For the maximum of random values the expected number is the harmonic number of the panes: 4.7 of 60.
Counts and sums cannot be thinned, so a view by meter that has only extremes no longer shares a set with one that has those.

The price is history: earlier windows need the cells that were dropped, so they are recomputed. The newest final is spared, and so is a set that fits the memory for history anyway.
Followers cannot thin what they never unpack, so they copy the whole set again, once a slide. That is about twice what they copied before. After an accepted loss a thinned set starts over, since a lost record may have displaced others.

## What else was mended

These were found by reading while the first run failed, and were not measured one by one.

- **A leader dropped sealed panes after 2 s when memory was short,** whether or not every shard had fetched them. The slow shard then had them read again, and was slower still. They now wait for it, up to 45 s.
- **Views had a fixed quarter of the memory,** and one set half of that, while the node used under a third. They may now grow to two fifths while the rest leaves room.
- **Jobs on millions of groups take a second,** and ran on the workers that finals need. They now run with the scans.
- **Suffixes have a cell for every group** however sparse the panes are. Their stride now follows the cells.
- **A table asks for shards at 4M groups in one,** whatever the memory.
- **A recomputed window kept all its panes.** Once it has to be sliced it now keeps their sum alone.

## Runs

Six nodes of 7 GiB and the load, all on six cores of a busy host, for 150 to 270 s. One run each. "From due" includes the second that the feeds lag.

| beside the grid | its finals | the grid's, worst from due | memory of the fullest node |
|---|---|--:|--:|
| The alarm | 0.5 to 1.8 s after a small view's | 1.5 s | 4.4 GB |
| The same, with a merger killed | 0.7 to 1.9 s after | 1.6 s | 5.8 GB |
| `--meter-view`: 30M rows a minute | 12 to 15 s from due, as JSON on one connection | 1.3 s | 5.5 GB |

Reading one window of the alarm took 0.3 s, and the same question ad hoc 2.9 s, over four minutes of records. Both had the same 214,376 rows, by their count and the sum of their ids. No run lasted the hour; a simulated one with 12,000 meters does.

A large set is filled by a scan of its own, so each record is read twice. When the table doubled its shards, acknowledgements once took 1.3 s.

**Created late, the alarm did delay others.** With 140 s of records stored, its first final came after 39 s, and was right. Meanwhile the six cores were full, acknowledgements took up to 2.5 s, and one
round of the grid's finals came 5.6 s after due. Those records were scanned about six times. The likely causes are the doubling in mid-course, and stretches that had grown over the empty part of the hour and were then too much,
which each shard finds out for itself. Only the splitting of inherited panes was moved off the urgent workers afterwards, and that was not run again.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Large views

An alarm on [silent meters](../docs/guide/recipes.md#silent-meters) over 30M meters takes about 115 bytes for each on the mergers, and runs beside the [benchmark's](../docs/internals/benchmark.md) 600 views on six nodes of 7 GiB.
A set that large is filled by a scan of its own, so that no other waits for it. Creating it on a table that has records takes several cores until it has read
one window, and other new views get their first results only with it.
