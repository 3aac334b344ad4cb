# Leaders without panes

## The problem

In 0.5.1 each leader kept the open panes of its partitions, and a merger showed receipts for the parts that it had. So a leader's memory was part of every result, and losing it was dear.

- On 80 machines, 1,200 views at 12M records a second fell behind for good. Each record was scanned 11 times, and revisions took 27 of 61 cores.
- On twelve nodes, a slowdown of 35 s doubled the cost for ever, from 1.5 cores to 3.0. Leaders spread, each read its open records again, and one receipt that was not honoured had all leaders send a set again.
- Every correction or erasure had leaders read open records again, or mend their panes from two snapshots.

## Options

| option | why it was taken or left |
|---|---|
| Pace the scans better | It saved 9%, and the slowed cluster stayed at 2.8 cores |
| Hand each partition's panes to its next leader | By the cost model, panes for each partition have a third more cells. A crash still loses them |
| Read each stretch once, at its seal | Views took 39 s of processor in place of 138 s, and recovered in 10 s. But it gives no revisions, and puts 2.4 s of scanning on each final's path at that load |
| Ask for the records between two log positions | A tree cannot tell them after a flush or a correction |
| Read a slice ahead of the seal, and follow it by deltas from a change log, as sealed panes already were | Taken. See [how it works](../docs/internals/views.md#slices-deltas-and-tails) |

The leaders' cache, receipts, mending and the mergers' aligning all went.

## What we left out of the plan

| the plan | what we did instead |
|---|---|
| The table's clock numbers cuts, and partitions pin a snapshot at each | A cut is just each partition's position. A leader answers from the oldest recent snapshot that will do, as it did for seals. That only spares work, so it needs no agreement |
| The clock keeps the read mark | We built that, and took it out. Each merger works it out from the clock's reading, and a pull has the partition log it, like a fence |
| One wider change log | There are two. Stragglers would have pushed out the rows that restatements need, and counting them would have made every shard's digest differ |
| The read mark is the seal plus the lateness | A held watermark then left a tail that was read again and again: 179 and 293 records in tests that allow 30 and 10. The mark also follows the fastest feed |
| Every revision has a tail | Records were scanned 1.9 times, against 1.0 without. So busy tables have none, and their revisions are a few seconds staler |

## It still collapsed

The first run on 80 machines scanned each record 1.0 to 1.3 times for 30 s, and then fell behind. The slowest leader of a round took 5 to 30 times the median, and we had made its work **rise** when it lagged:

- A round that took 3 s was followed every second by a probe for missing partitions. Each probe carried deltas, and each shard sent its own. With the rounds of revisions and restatements, changes were scanned 4 to 14 times.
- Once slices were 15 s behind, revisions went back to tails, which were then long.
- The governor took one node's burst for a shortage, and subscribers recomputed the suspended views from the table.

Now probes are empty, tails wait for slices, and a busy table's revision asks no leader. We found the first two causes by reading the code beside the logs, and have not measured their shares. `SlowMachine` simulates one slow machine, but its few shards hardly drift, and it scanned much the same before.

The second run lasted two minutes, and showed two more. When a slow leader missed a probe, every set asked for a tail without it, which took 42 to 68 cores for good. And leaders had forgotten the slices that a shard's new merger asked for again.

## Rounds that waited for each other

In the next two runs, finals were 10 to 35 s late while the machines were 44% idle. A merger read one slice at a time, and each round waited for its slowest leader. That was seldom the same one, and took 5 to 17 s, where the median took 1 to 2 s and a slice came every 4.2 s.
So the lead of 25 s over the seal was spent within a minute. A shard that lagged then asked for other ranges than the rest, and its seals read their own time, which the slowest leaders scanned again.

| option | why it was taken or left |
|---|---|
| Longer slices when behind | We had that. It makes up for a stall of 12 s in each period, but not of 16 s, and shards that drift cut time differently |
| Leaders scan the next slices unasked | Not built. A leader would have to guess the sets and log the read mark itself, and gathering and merging would still go one round at a time |
| Several slices under way, each of the same 5 s on every shard | Taken. It needs no new message |

`UnevenLeaders` has 16 nodes, of which another stalls for 16 s in every period of 5 s. A slice otherwise takes each 1.75 s.

| | one at a time | several |
|---|--:|--:|
| The latest final in two minutes | 34 s | 0.2 s |
| The latest in the minute after a merger dies | 34 s | 23 s |
| The latest in the 40 s after that | 33 s | 0.2 s |
| Scans of each record, with that death | behind | 1.03 |

In the 23 s, the successor was itself stalled, and had inherited a partition. A leader's scans serve only the same set of partitions, so it read its slices again. With stalls of 12 s, the figures after the death were 20 s and 3 s.

We first added waiting slices one by one, so that a seal could come between them. A merger on a saturated node then fell behind for good: `SlowMachine` at a quarter of the speed was 56 s late after two minutes, where it had been 21 s.
Now slices that wait for their turn are joined, and leaders scan one at a time. With both it is 26 s late; we did not measure them apart.

It does not help a leader that is too slow on average, and costs such a one more. After four minutes that test is 63 s late against 43 s, and has scanned each straggler 3.1 times against 1.2, since more seals run. Only moving partitions away mends that.

## What it costs

| table | scans of each record, in `slowdown_test.cpp` |
|---|--:|
| Busy, also with one machine at a third of the speed | 0.9 to 1.0, and each straggler 2 more |
| Quiet, revised every 10 s, 5 s and 1 s | 1.5, 2.0 and 2.6, and no more after a crash |

In one run each of `bench hub`, with 2M meters and 300 views on a busy host:

| | before | after |
|---|--:|--:|
| Views' processor time for a record | 2.9 µs | 1.1 µs |
| Records scanned | 24.6M | 9.9M |
| Provisional rows sent | 1.33M | 0.26M |
| A final, from the watermark | 91 ms | 216 ms |

Part of that gain is fewer revisions: every erasure used to bring one.

Stragglers are logged twice. A merger that fails has its successor read up to 10 s again.
An erasure still has every open window of a followed view assembled again, at most once in 7 s, though only changed ones are sent.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Slices, deltas and tails

| part | what a leader reads | when |
|---|---|---|
| **Slice** | The stored records of 5 s of event time | Once the **read mark** has passed them. It follows the slowest feed that keeps up, and is at most 16 s behind the fastest |
| **Delta** | The rows that were added or removed after the panes' cut, from a **change log** in memory | With each seal, and about every 12 s otherwise |
| **Tail** | The stored records after the last slice, or those that were added since the last tail | For a revision or a read of open windows |

A slice's pull has each partition log the read mark first. From then on, every entry puts the rows that it changes before that time into the change log, on every replica.
A merger applies an answer and its cut together, and only to the panes that it was asked for. So each record counts once.

A table is **busy** if a slice has 100,000 records. Its views whose `revise_every` is 5 s or more have no tail: they are revised just after a slice has come, and no leader is asked. So a busy table's records are read once, and a quiet one's twice.

A busy table's seal takes only the deltas of the time that it seals, and of earlier time. The panes that stay open get their **stragglers** in a round of their own, when the watermark is 6 s past a multiple of 10 s.
So each stretch of open panes has its own cut, and the next seal has only the last few seconds' stragglers to wait for. It never waits for that round: if both are under way, the round's answer counts only for later time.

A merger asks for each slice as soon as the read mark passes it, with up to eight under way, and adds them in order. So a leader may be slow for most of the table's lateness without delaying a final, if it keeps up on average.
On a busy table every shard asks for the same 5 s, and its seals wait for those. So a shard's new merger catches up from what the leaders have scanned for the others.

| exception | what happens |
|---|---|
| The slices under way would take a quarter of the views' memory | Fewer are asked for. A new merger starts with two, and a slow set has one |
| A busy table's set is 2 minutes behind the read mark | It asks for 20 s at a time. A set that is catching up joins the others where they are |
| A set of a quiet table is behind, or any set is 15 minutes behind | It reads longer stretches, one at a time |
| A leader's partitions have changed since it scanned a slice | For a shard that still asks, it scans the ones that it has gained. If it has lost one, it scans the rest again |
| A merger asks for a slice that the leader has kept, as after a widening or a failover | It gets that slice with its old cut, if that is at most 35 s old and records have only been added since. Its next deltas are then the same as the other shards' |
| An entry changes over 4,096 rows before the read mark, while the change log is half full | Only their times are logged, so the next row applies |
| The change log lacks some rows, as after a restart or in a load of history | The open panes from that time on are dropped, and read again. A busy table's read mark then follows the slowest feed, until that has caught up or has stood still for 10 s. If it keeps happening, the set rests for up to a minute, and its seals read their own time |
| A tail's records were corrected or flushed | The tail is replaced whole. If it hardly grows, as while the watermark is held, the read mark goes past it |
| A busy table's slice is late | No tail is read for 5 s more while event time still moves |
| A tail takes 2 s | A busy table does without tails for 30 s. Another's revisions rest three times as long |
| A partition is missing | Slices wait, and revisions are `incomplete`. A busy table's stop, until the clock has lacked that partition for 10 s |
| The cluster is not [finalized](../docs/guide/operations.md#upgrading) | There is no read mark, so seals read their own time. Revisions stop while a merger and a leader run different releases |
