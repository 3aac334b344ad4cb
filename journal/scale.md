# Large clusters

The first section comes from processes on one overloaded host, and the second from the simulation. The runs on real machines are at the end.

## Lingering by the wrong rate

The first run on 80 nodes was right, but took 11 cores for 150,000 records/s. Leaders waited before proposing in proportion to the rows a
second that their own node received. In a large cluster each node gets few rows in many requests, so it proposed for nearly every
request. The wait now follows the size of the senders' whole batches.

| 80 nodes, 150,000 records/s | before | after |
|---|---|---|
| Records per CPU-second | 13,400 | 37,500 |
| Syncs a node a second | 75 | 42 |
| Messages that a node sends a second | 910 | 550 |
| The host's load | 40 | 90 to 110 |

One run each, with other changes between them. The heavier load also makes batches larger, so not all of the gain is the change's.

## Relays and branches

Counting messages in a simulation of 1,000 nodes showed two things that could not work on one-core machines. With 40 feeds that each
send 2,000 rows every 100 ms:

| messages sent a second | all direct | through branches |
|---|---|---|
| A feed | 8,652 | 330 |
| The median node | 520 | 144 |
| The busiest node | 10,968, the table clock | 914, a relay |
| The busiest node, idle | 4,003 | 170, the catalog's leader |

(The direct column is the same code with both thresholds raised out of reach.)

For feeds there were three candidates. One client for all of a process's feeds does nothing for feeds on separate machines. A linger
that grows with the cluster cuts messages, but at 1,000 nodes needs half a second, and leaves every sender with 1,000 TLS links. Relays
cost a hop and a beat of 100 ms, and bound both. Only relays were built.

A relay is only a first try: whatever it leaves unacknowledged, the sender delivers itself, as it would in a small cluster. So the
relay holds no state that matters, and failover needed no new code. The price was a feed name for each row, since rows that are set
aside record their feed.

The clock's tree has one head a branch and no deputy. With a chain of deputies, a zone cut off would cost a timeout for each. A node
whose head fails follows the leader until the head is back. Wrong at first: a node that heard of a new table just before its head did
took the refusal for a failure, so creating a table sent hundreds of nodes to the leader (1,341 messages a second, idle).

The benchmark polls the clock to time finals, and each poll could move the watermark and so wake every node. Moves are now spaced by
the table's size even when a caller waits.

## Bytes

Hashing makes a table's partitions equal in size, so counts balance bytes, except for tables with fewer partitions than nodes.
Weighing every replica would make placement depend on sizes that a new catalog leader has yet to hear, and it would undo its
predecessor's moves. So bytes decide only among moves that leave each table's counts as even as before. One partition that a hot key
has made huge still shares its nodes with their usual number of others.

## What real machines showed

No record was lost, but several things failed that no run on one host had shown. All figures are single runs on virtual
machines; `docs/scale.md` has the conditions.

**A zone took a merger and its standby.** Mergers were ranked by hash alone. In the 15-minute run on 80 machines, a zone was cut off for
30 s. Writes were back in 1.6 s, and then other nodes began to read whole windows again. One gatherer took in 1.1 GB of panes and
stalled, and so did every request: acknowledgements took 16 s and finals 44 s. The standby now goes to another zone.

That was not all of it. The next run still had a quarter of its finals up to 35 s late. The benchmark's subscribers moved on to the next
node by number, which was in the same dead zone. And after the cut the cluster's CPU rose from 10 to 71 cores, probably because the nodes of
that zone had written off the real mergers. With zones taking turns in the benchmark, and a node that hears only its own zone blaming
itself, the worst final was 3.5 s. The 15-minute run was not repeated.

**A client lost a partition.** When 8 nodes joined, one acknowledgement took 9.3 s. New nodes are given the same partitions, to keep
peers few, so all three replicas moved within seconds, and a node that had let one go named no leader. It now names the partition's
present replica. The first fix named its router's guess, which could be the node itself; the tests of moves caught that. With 20 nodes
joining, the slowest acknowledgement was then 0.4 s.

**Flat merging lost.** On one host it had cost less CPU in all at 80 processes. On 80 machines at 12M records/s, two mergers took
over 80M cells each in about a minute, finals were 28 s late and writes fell behind. With the tree the same load held, with finals in 1.8 s.
Two fixes to overload in the window layer came between these runs, so the tree's own share is not known.

**The peak is the mergers'.** With one view 80 machines took 25M records/s on 29 of their 160 cores. With 600 they fell behind at 24M. The
next step is to split a grouping among mergers.

## A thousand machines

The cluster formed in 20 s, and relays and the clock's tree worked as in the simulation: 118 messages a second at the median node.

The first run was spoiled by its own set-up. The other 39 load machines polled `millrace.views` while the first created the views,
which then took about 4 minutes, against under 30 s when created side by side with nobody polling. The load began 130 s behind, and that burst stalled the cluster.
They now wait before polling.

The second held the load for 100 s, and failed at the first kill. In the next minute the merger of the largest family went from 610 links to
1,040, and at least four nodes that had merged nothing before grew to about 1.5 GB and lost touch with their peers. The likely chain: when
gathering fails, a merger asks all leaders itself; on one core that makes it silent for over a second; some 400 nodes with subscribers pass it
over; and each successor is swamped in turn, by them and by reading whole windows again. That is inferred from counters. It was not
reproduced, and is not fixed. What to try: another gatherer in place of the leaders, more patience with a merger that is slow but alive,
results sent through the branches, and then split groupings. The simulation missed it because its large clusters have no views, and its
nodes have CPU without limit.

## The figures of 0.2.0

One node merged each grouping then.

The machines were AMD EPYC virtual machines with 4 GiB a core, on shared hosts whose speeds differ by up to a factor of 2. Their
network was a tunnel that uses their own cores, with a round trip of 2 ms. TLS and syncs were on. The load was
[`millrace bench grid`](../docs/internals/benchmark.md#on-many-machines), spread over other machines. **Each figure is from one run,** the runs were of several commits, and a delay is the worst
of the load machines'. "From due" means from the window's end plus the lateness.

### The utility's load

1.5M records/s, 600 views and 400 subscribers, away from faults. The cores are those of the `millrace` processes, from `/proc`.

| machines | 80 of two cores | 960 of one core, and 40 for the load |
|---|---|---|
| Partitions | 640 | 3,840 |
| From `init` until healthy | 0.7 s | 20 s |
| Acknowledgement: the p99 of a typical second | 54 ms | 131 ms |
| Worst final, from the watermark and from due | 0.9 s, 1.9 s | 2.4 s, 3.4 s |
| Cores, in all | 10.6 | 41 |
| Cores of the median node, and of the busiest | 0.13, 0.22 | 0.039, 0.17 |
| Messages that they send a second | 660, 1,320 | 118, 1,130 |
| Their links | 47, 91 | 46, 1,040 (the catalog's leader) |
| Their memory | 340 MB, 630 MB | 130 MB, 600 MB |

The run on 1,000 had no analyst, and the column is from its first 100 s. Then three nodes were killed, 20 s apart, one by losing power.
Writes went on, the slowest taking 4.4 s, and the table held exactly the 224M saved records. But about two thirds of the views stopped
publishing in time. Of 8,123 windows, 2,633 failed the check, which waits for 120 s after the load. It listed 370 of them, and for each
of those no final had come. An earlier run on the same machines began with a backlog of 130 s, stalled within 20 s, and was ended.

### The peak rate

Machines of two cores, with `--speed` raised, for 40 to 60 s. A rate holds if all of it is saved and finals come within 5 s.

| machines | views | records/s | a core | holds | records per CPU-second | worst final, from due |
|---|---|---|---|---|---|---|
| 8 | 600 | 5.9M | 371k | Yes | 1.12M | 3.1 s |
| 80 | 600 | 11.9M | 74k | Yes | 404k | 1.8 s |
| 80 | 600 | 21.6M of 24M | 135k | No | | 44 s |
| 8 | 1 | 5.0M | 311k | Yes | 1.15M | 1.4 s |
| 80 | 1 | 25.0M, for 410 s | 156k | Yes | 871k | 2.3 s |

So with 600 views 80 machines peak at between 20% and 36% of the rate a core that 8 held. No run with one view reached its peak:
the last used 18% of the cores. Its fleet was 100M meters, and that of the one before 20M.

OpenSSL took 6% of one node's CPU time in the third run (`perf`, 4 s).

### Faults and growth

80 machines in three zones, under the utility's load:

| event | slowest acknowledgement | worst final, from due | |
|---|---|---|---|
| A machine loses power, and is back after 20 s | 0.8 s | 1.8 s | |
| A machine vanishes, and an empty one takes its name | 1.5 s | 1.9 s | Healthy 3 s after it started |
| A zone is cut off for 25 s | 2.7 s | 3.5 s | Subscribers moved to another zone |
| 20 machines join | 0.4 s | 6.1 s | All moves done in 15 s, with 60M records stored |

The first two are from a run of 15 minutes, and the others from runs of 180 s and 100 s. The long run had a zone cut too, before
the fixes that [the journal](#what-real-machines-showed) describes, which delayed finals by 44 s; it was not repeated. The late finals during growth came when a
new node became a merger. Nodes now stay with the old merger while the new one copies its panes, which has not been timed.

### Ten billion records

10.24 billion records of 100M meters on 80 machines took 4.8 bytes each in each replica, and 1.77 to 1.92 GB on each node. The times are
a client's, for a first and a second run on an idle cluster just after the load, so the files were probably cached.

| query | first | second |
|---|---|---|
| Count and sum | 0.56 s | 0.21 s |
| A filtered count | 0.23 s | 0.22 s |
| Sum by feeder | 1.79 s | 1.01 s |
| Sum by district and hour | 0.97 s | 0.61 s |
| The top 10 of 100M meters | 0.56 s | 0.55 s |
| Count of distinct meters | 0.84 s | 0.63 s |
| One meter | 29 ms | 34 ms |

The benchmark's checker recomputed the counts and sums by district and tariff over all the records. Of the queries above, the count
equals the number acknowledged; the rest were only compared between the two runs.

## After the mergers were sharded

[The manual](../docs/guide/scale.md) has the figures. The cascade is gone: on 959 machines, five failures in turn moved the worst final from 1.7 to 2.1 s. What did not get better:

- **CPU on 80 machines.** The target was 3 cores. Three runs at ee9d03d took 7 to 9 between flushes, with acknowledgements' p99 near 65 ms. Two at 8aae501 took 11.4 and 10.7, with 270 and 210 ms.
  Between them lie admission by event time and probes of gatherers, but also an hour on shared hosts, and no control ran beside either. So a loss is likely, and not shown.
  [The profile](write-path.md#a-third-look-frames-an-heir-and-small-slots) is flat. Relays would gather requests, at 100 ms for each acknowledgement.
- **A zone cut off** made finals 6.4 s late on 80 machines and 6.8 s on 320, each time cut shortly before a window was due. [Probes](mergers.md#a-zone-cut-off) came after that. With
  them, two such cuts on 80 machines gave 3.1 and 5.0 s, and one just after a window 2.4 s. Most of that is writes, which stop for 3 s and hold the watermark. On 959 the cut took effect only after the load had ended.
- **60M records/s.** One load machine's share started at 4M to 5M a second and sank to 2M, with the nodes on 30 to 60 of their 160 cores and their memory rising to 3 GB each.
  Whether the senders' 32 cores, the disks or the nodes set that limit is not known. The run was ended before its answers were checked.
- **Growth** cost the slowest acknowledgement 3.1 s, against 0.4 s before, though the newcomers had one core and not two. Finals improved from 6.1 to 3.3 s.

## With relays from 33 nodes, and a control

0.2.0 and then 9581836 ran on the same 80 machines, minutes apart. Cores in each 5 s of the first 40:

| | | | | | | | | | mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 10.5 | 11.8 | 10.4 | 22.2 | 13.7 | 10.4 | 11.6 | 10.8 | 12.7 |
| 9581836 | 8.8 | 7.0 | 7.9 | 13.2 | 8.3 | 6.7 | 8.1 | 6.9 | 8.4 |

So the loss that was feared is gone or never was: on these hosts 0.2.0 itself took 12.7 cores, and not the 9.0 of its own day. The guess had been 5 to 7.
The p99 of 210 to 270 ms did not come back, and its cause is still not shown. The load's machines resent about 1 packet in 16,000 in the run without faults.

A zone cut stopped all acknowledgements for 2.0 s, and the slowest took 3.1 s, against 3.2 before. The simulation had promised 1.45. The cut came too early in a window to try the finals.
There was no budget left for 320 or 959 machines, or for the peak.

## The figures of 0.3.0 on many machines

### The utility's load

1.5M records/s, 600 views and 400 subscribers. On 80 machines of two cores, commit 9581836 ran just after 0.2.0. These are the first 40 s of each, before any flush or final:

| | 0.3.0 | 0.2.0 |
|---|--:|--:|
| Cores, in all (the target is 3) | 8.4 | 12.7 |
| Acknowledgements: the p99 of a typical 5 s | 89 ms | 108 ms |

With flushes and finals, 0.3.0 took 10.3 cores over the next 70 s, which include the two faults below.

The larger clusters ran earlier commits, which had one relay for a branch and waited longer for a silent one. The first four figures are from the nodes' metrics, over 15 to 20 s before the first flush.

| machines | 320 of one core | 959 of one |
|---|---|---|
| Commit | 1d98f14 | 8aae501 |
| Cores, in all | 16.1 | 46.1 |
| Cores of the median node, and of the busiest | 0.045, 0.17 | 0.044, 0.19 |
| Messages that they send a second | 140, 850 | 150, 1,040 |
| Their memory | 170 MB, 280 MB | 100 MB, 240 MB |
| Shards | 16 | 32 |
| Acknowledgements: the p99 of a typical 5 s | 140 ms | 240 ms |

### Faults and growth

All were under that load. The *five faults* are, in turn: a merger lost power, another was paused, a gatherer was killed, the table clock's leader lost power, and a keeper of the catalog, its first leader, was killed.

| event | machines | commit | slowest acknowledgements | worst final, from due |
|---|---|---|---|---|
| The first node loses power, and later another is paused | 80 | 9581836 | 1.5 s | 1.8 s |
| The five faults | 320 | 1d98f14 | 1.8 s | 1.8 s |
| | 959 | 8aae501 | 1.7 s | 2.1 s |
| A zone is cut off, about 6 s before a window is due | 80 | 9581836 | 3.1 s, with none at all for 2.0 s | 1.8 s |
| A zone is cut off shortly before a window is due | 320 | 1d98f14 | 5.5 s | **6.8 s** |
| 20 machines of one core join; the moves take 20 s | 80 | ee9d03d | 3.1 s | 3.3 s |

In the first three rows, the slowest is one share's worst p99 of any 5 s. The others are the worst of all eight. Finals wait for writes, so a zone that is lost just before a window is due delays it by their wait.

### The peak rate

80 machines of two cores at 8aae501, with 600 views and `--speed` raised:

| offered | result |
|---|---|
| 30M records/s for 35 s | All of it is saved, on about 34 cores. Finals come within 1.6 s of the watermark, and 3.1 s of due once the first 15 s are over. In those they take up to 6.2 s |
| 60M records/s for 60 s | Not held: under half gets through, and finals fall minutes behind while most cores are idle |

### The first bottleneck

| machines | at the utility's load |
|---|---|
| 80 | Beats. Each costs every node a sync, five messages and a pass over its 24 replicas, for 75 rows a partition |
| 320 and more | Messages, and the agents that combine them: the busiest node works four times as much as the median |
