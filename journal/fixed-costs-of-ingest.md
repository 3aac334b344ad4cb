# What ingest costs on many nodes, and at its peak

## The problem

On six nodes the write path of `grid` has no large item left. On 80 it costs three times as much, and one event loop limits a burst.
This entry has the measurements and the prototypes. None of the prototypes was merged.

Apart from the lone `INSERT`'s, all figures are single runs of 0.5.1 (0faa8a98), with nodes and load on eight cores of a busy 2.8 GHz Xeon. `grid` cost 1,176 ns a record there, against 760 on an idle EPYC, so trust only ratios.

## The roofline

A send cost about 25 µs, a wake-up 22 µs and a sync 180 µs. The floors are estimates.

| ns a record | 6 nodes | 80 nodes | floor on 6 | what the floor counts |
|---|--:|--:|--:|---|
| Sockets, checksums, sleeping | 167 | 608 | 52 | 925 sends and 430 wake-ups a second; 190 bytes copied |
| Log | 48 | 390 | 21 | 124 syncs a second; 63 bytes |
| Requests and checks | 67 | 408 | 10 | 28 cycles |
| Raft and entries | 68 | 376 | 10 | 28 cycles |
| Identity | 67 | 115 | 20 | A hash and one cache miss |
| Filling slices | 44 | 81 | 11 | Three cycles a value |
| Other | 50 | 241 | 5 | |
| Flushes and copies | 133 | | 50 | One sort and encoding; 45 bytes |
| Merges | 78 | | 35 | One decoding and encoding |
| **Write path** | **722** | **2,219** | **214** | 600 cycles |

## Many nodes

A node without tables takes 2.7 ms of CPU a second. At 1M records a second on 80 nodes, a follower takes 20 and a leader 69.
Each of 27 leaders answers all 400 requests a second, in frames of 23 rows. The cluster makes about 4,300 Raft envelopes, 2,400 syncs and 23,000 sleeps a second.

These variants are in [one patch](patches/large-clusters.patch). Each pair on 40 nodes ran at the same time.

| loops and logs, ms a second | control | variant | price |
|---|--:|--:|---|
| 40 nodes: the third replica is fed every 256 ms | 1,729 | 1,585 | One heir takes all of a leader's groups |
| 40 nodes: every request goes through one relay | 1,684 | 1,418 | 11 more bytes sent, 15 fewer written |
| 40 nodes: the beat is 64 ms | 1,643 | 1,287 | The median acknowledgement takes 57 ms, from 33 |
| 40 nodes: all three | 1,559 | 920 | 55 ms, from 27 |
| 80 nodes: all three, with two relays | 3,081 and 3,288 | 1,769 | 58 ms, from 40 |
| 80 nodes: the same with a beat of 128 ms | | 2,065 | |
| 80 nodes: the table stays on six | | 689 | It uses six disks |

On six nodes, trailing gained nothing measurable, and the longer beat about a tenth. A longer beat also leaves no room for a search within the 100 ms that an acknowledgement [should take](cheap-corrections.md#acknowledgements).
A trailing replica loses elections to the other follower, so that one must be the heir. Two runs with a paused node were right, but the simulation was not run.

## The peak

These runs had three nodes and ten views, and lasted 11 to 14 s.

| layout | offered, M/s | saved, M/s | observation |
|---|--:|--:|---|
| One leader | 6 | 4.1, 3.9 | Its loop was 95% busy, and the nodes used under two cores |
| The same, with [identity and filling on four threads](patches/parallel-beat.patch) | 6 | 4.7, 4.7 | CPU rose by 11 to 21% |
| A default table | 7.5 | 4.5 | Leaders spread only after about five seconds |
| 18 partitions, spread from the start | 7.5 | 7.1 | Each loop was two thirds busy |

So spreading leaders gains far more than threads do, and at no price.

## A lone INSERT

The aim was that an `INSERT` of 1,000 rows, with nothing else running, costs at most three times `millrace feed`. **It costs 7.7 times:** 3,842 ns a record against 501, on three nodes.
Of that, the loops take 2,467, the logs 658 and parsing 506. Each commit touches 54 replicas, and makes 16 messages, 9 Raft envelopes and 3.5 syncs, among them the catalog's for the table's clock.
The kernel's sends, wake-ups and syncs for those come to about 1,600 ns a record, which is already over the aim. Nothing was changed. Only fewer replicas and rounds for each commit would reach it.

A second look varied one thing at a time, on three nodes, with 300 requests of 1,000 narrow rows. The figures are for each request, from two runs on a busy host.

| way in | CPU, µs | syncs | Raft envelopes |
|---|--:|--:|--:|
| `INSERT`, 18 partitions | 2,854, 2,639 | 3.2 | 8.6 |
| The same under a named feed | 2,398, 2,917 | 3.0 | 8.3 |
| `INSERT`, one partition | 1,898, 2,450 | 3.0 | 8.3 |
| CSV over HTTP, 18 partitions | 2,362, 2,393 | 3.2 | 4.5 |
| `millrace feed` with all the rows at once, for each 1,000 | 142, 163 | | |

So neither SQL nor the number of replicas is the main cost. Any lone commit takes about 2 ms of CPU in the three nodes' wake-ups, sends and syncs, and `millrace feed` spreads one over many thousands of rows.
Parsing is about 170 µs. A statement has twice the envelopes of an upload, and the second round of them was not traced.

## Options that were not built

| option | verdict |
|---|---|
| Rotating generations of event time, each on a few nodes | They alone could approach 689 ms. But hourly ones need 168 copies of a dimension of 30M rows for a week, and recent queries would run on six machines. They save only 1.1 cores beyond the three variants above |
| Only the heir copies flushes | It would save about 15 bytes a record, but needs ten minutes of log |
| Splitting partitions online | Doubling turns partition p into exactly 2p and 2p+1. Each replica would found both with hard links, and reads would filter by hash until merges had rewritten the files. Tables could then start with six partitions, which makes lone commits cheaper. It is about 2,500 lines |
