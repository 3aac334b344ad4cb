# Small seals

## The problem

On 80 two-core machines with 1,200 views at 12M records a second, 3.2 to 4.9 s passed between the watermark and the mergers having every answer. The machines were about 40% idle.

A seal carried the deltas of all panes, open or sealed. So a leader aggregated every straggler of the last 10 s on the final's path, and each round waited for whichever leader was saturated.
When shards stood at different cuts, it did that once for each of them: stragglers were scanned five times.

`pane_bench fleet` is one such leader, with 654 pane sets:

| scan | rows | panes | bytes | time |
|---|---|---|---|---|
| A slice | 597,000 | | 15.7 MB | 600 to 760 ms |
| A seal, before | 28,000 to 55,000 | 1,805 and more | 5.7 to 8.1 MB | 153 to 220 ms |
| A seal, now | 802 | 460 | 0.74 MB | 20 ms |

## Options

| option | why it was taken or left |
|---|---|
| A seal takes only its own time's deltas, and stragglers have a round between seals | Taken. Each stretch of open panes then has its own cut. See [how it works](../docs/internals/views.md#slices-deltas-and-tails) |
| The first shard's pull scans for the other shards' sets too | Taken. Shards hold different sets, so a leader would otherwise scan once for each. It guesses from what they last asked, and a wrong guess only costs a scan |
| Pack cells more thoroughly | Taken. Sums of doubles were 10.7 bytes a cell, and are now saved as a decimal and its difference. A slice fell from 15.7 to 10.6 MB. Merging was 8% dearer in one run |
| Bypass gatherers | Left. They shrink the bytes 3.1 times |
| One part for a set and shard, with the pane as a column | Not built. Most sets now live on one shard, so few tiny parts are left |
| Send a small delta's rows | Not built. Every merger would then evaluate the sets' filters, and a seal has only 20 ms left to save |

## Results

Each line is one run on 80 machines, and gives the last shard at the median edge.

| run | shards | mergers have every answer | pull replies | copies to followers |
|---|---|---|---|---|
| Before | 16 | 3.1 s, at worst 7.5 | 608 MB/s | 125 MB/s |
| After, from 75 to 295 s | 32 | 0.55 s, at worst 2.0 | 355 MB/s | 90 MB/s |

The second run also had sets' widths and cheaper delivery, so the gain is not this change's alone. Of its 0.55 s, 0.1 to 0.3 s are the seal's Raft commit.

## Backlogs and failures

Sharing worked only while all shards asked for the same thing. Whatever made them differ multiplied the leaders' work, just when they had none to spare.

| cause | what it cost | what we changed |
|---|---|---|
| In a backlog, each shard read its own longer stretches | On machines, no finals came for 45 s after ingest had caught up | Shards keep to common steps up to 15 minutes behind, and the earliest slice goes first |
| Kept scans served only the same partitions | An heir scanned everything again | It scans only what it has gained |
| Writes that had waited for a lost zone came in entries of over 4,096 rows, whose rows were not logged | All open panes were dropped, and read again for each shard | Such entries are logged while there is room, and a slice that is asked for again is scanned once for all |
| A widened set's slices each got deltas on top, and so a cut of their own | Stragglers were scanned 40 times | A kept slice is given with its old cut |
| A set that resumed stood at a cut older than the change log's minute | On machines, scans rose tenfold for 40 s. Simulated, 60 s of suspension cost 30,500 scans for 14,000 records | The log of open time keeps three minutes while it has room. That cost is now about 21,000 |
| An heir's need looked hopeless while the feeds caught up | Views were suspended 34 s after a zone's loss | The need is taken at the clock's pace, and an heir in a large cluster has 90 s to hand partitions on |

| simulated | before | after |
|---|---|---|
| The latest final after a merger's death, 8 seeds | 9 to 33 s | 3 to 18 s. It is at most 5 s on 12 seeds if the successor is not also stalled |
| A backlog's peak lag, 4 seeds | 365 to 425 s | 169 to 209 s |
| Its scans for each record | 1.30 to 1.58 | 1.05 to 1.19 |

The run on machines above had the first two of these changes. It was on time again 70 s after a zone's loss.
A later run had all but the longer log and the 90 s, and collapsed: one machine with half its time stolen needed 7 s for each slice, and the resuming of suspended views then overloaded the rest.

## What is left

- A leader on two cores scans about 0.6M records a second under these views. One that is given more falls behind until it has handed some on.
- Leaders guess at no set that has not been pulled for 15 s. So if resumed sets have lost their open panes, their shards hardly share those scans.
- `bench mixed --hot-keys` on six nodes saved 732,000 records a second against 675,000 in 0.5.1, in one run each. The loop takes 40% of its time and scans 30%, and no function stands out.
- `bench grid` took 78 and 61 s of processor, against 67 and 62 s in 0.5.1. The machine was busy, so two runs do not settle whether it is dearer.
- A large late batch is scanned 3.3 times, as before. About 150 views start on its first short restatement, and read again when the rest has come.
