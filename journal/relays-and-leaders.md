# Fewer events: relays, leaders and groups

**Problem.** After [frames](write-path.md) and [links](links-and-beats.md), the loop took 458 ns a record on six nodes against a budget of about 150, and
the utility took 11 cores on 80 machines against a target of 3. What was left was work for each request, message, wake-up and sync.

**Result.** With many nodes the loop takes a quarter less. **On six nodes nothing was gained:** the one large saving found there was turned down, for the reasons below.

**How it was measured.** The host had 30 to 85 runnable threads on 32 cores, so each run had six cores set aside. On six nodes a variant ran beside its control, on the same
cores at the same moment, with 10 views. The figure is the CPU time of all the loops over 8 s of full load. Two builds that hardly differed were 1 to 3% apart that way.
Thirty-six nodes, each with the load of one of 80, ran in turn. Each figure is one run unless several are given. The disk was shared, so no p99 is quoted.

## Counts

| a second, on each node | six nodes | 40 nodes, direct | 40 nodes, with relays | the least for a p99 of 50 ms |
|---|--:|--:|--:|--:|
| Beats, and so syncs | 31 | 31 | 31 | 25 |
| Requests answered | 398 | 400 (calculated) | 25, and 80 as a relay | 400 in all the cluster |
| Requests passed on | | | 25 | 25, or none on a follower |
| Raft envelopes sent | 125 | 125 | 125 | 100, or 33 with one leader for each replica set |
| The clock, views, manifests, pings | 140 | | 100 | |
| Entries logged (calculated) | 1,000 | 750 | 750 | 75, or 25 |
| Sleeps of the loop, and of the log's thread | 170, 150 | 165, 165 | 190, 160 | 75, 75 |
| The loop's system calls | 1,800 | | | |

Beats and envelopes are those of a 32 ms beat. With set-up, heartbeats and split beats, whole runs counted 36 syncs, and 142 and 181 envelopes. Sleeps are from 36 nodes. Allocations
were not counted; the allocator is about 12 ns a record.

## Relays from 33 nodes

Relays began at 129 nodes, because their wait of 100 ms and the leader's own beat came one after the other. Now a relay has a pacer like a leader's, so its senders' sockets
are quiet too, and its message starts the leader's beat. Entries that only seal wait for that message. In the simulation the slowest write took 42 ms.

| 36 nodes, ms a second on each | loop | log | acknowledgement p50, ms |
|---|---|---|---|
| Direct | 63, 62, 61 | 8.3, 8.0, 8.8 | 38, 42, 41 |
| Relays | 46, 49, 44 | 7.0, 7.1, 6.4 | 31, 32, 30 |

**The first version doubled a failover.** Each of 36 simulated nodes lost power in turn. Writes stopped for 1.1 to 1.2 s, but for 2.1 to 2.3 s when it was one of the eight relays: senders
took a second to give up on it, and its stand-in another, since it was a leader too. Now that a slow call asks the silent node's successor, all 36 take 1.0 to 1.3 s.

**A wrong guess: that requests were nearly all of the cost.** Relays remove three quarters of them and a quarter of the loop. A node with next to no rows, 120 in a beat, still
took about 50 ms a second. Five sends, six sleeps, a sync and a pass over 24 replicas, all with cold caches, are 1.5 ms, 31 times a second.

## The p99 on 80 machines

It had gone from about 65 ms to 210 and 270. Neither the pacer's change between those commits nor the links' can hold a request for more than a beat, and relays were not in use.
But the step is the size of Linux's least retransmission timeout. Between two test sockets with a filter that dropped 3% of packets, an exchange of 8 ms took 220 to 270 ms
whenever one was lost. A request depended on about 500 packets, so one loss in 50,000 would set the p99, and those machines' network was a tunnel on shared hosts.
With `TCP_RTO_MIN_US` at 50 ms the same exchanges took 70 to 100, so links now set it. **Whether packets were lost in those runs is not known.**

## The trade-off: how a leader's partitions share an entry

**Neither side was built in full.** Of (a), groups with the same replicas share a message, a sync and one prefetched pass over their states, but each has its own frames and entries.
Of (b), one group for each leader, there is only what a table with as many partitions as leaders gives: its write path, without the splitting of groups as a cluster grows.

| the loops, ms a second | six nodes, beside their control | each of 36 nodes, with relays |
|---|---|---|
| (a), with the default partitions | | 46 |
| (b) | 453 against 518 | 40 |
| (a), with one leader for each replica set | 459 against 584 | |
| (b), with one leader for each replica set | 564 against 521 | 26 |

The 564 is probably the first touch of memory, which two leaders take faster than a worker prepares it. In another run that was 83 ns of a loop of 392, where (a) had 9 of 504.

(b) saves an eighth of the loop at either size, which is 45 ns on six nodes. Profiles put over half of that in frames ten times as long, and the rest in entries. So sharing more of Raft under (a)
could give 25 ns at most, and (b) would need a second membership protocol for 45.

**Fewer leaders** save a fifth, or 86 ns. That was a throwaway change to placement. It is a seventh of a core for the whole cluster, and it was turned down. Leaders do all the scanning, so an ad-hoc query would
have two machines in place of six. A leader would hold three times the rows, and its loss would stop half of the partitions. Spreading out as load rises would cost elections just when a
node has least room. A table that wants this can have fewer `partitions`. It is worth another look once followers can serve scans.

## What gave nothing

| idea | result |
|---|---|
| One relay for six nodes | 732 ms a second against 589, with beats cut short by its many rows. Packing them again took about 80 ns, and would add 4 ms to each acknowledgement |
| Two relays for six nodes and 400 feeds, at 2,000 requests a second | 830 against 1,140, run in turn. Not adopted: it needs a signal that a node is crowded, and admission cannot tell relayed feeds apart |
| A beat of 40 ms | 533 against 554, and 6 ms more at p50 |
| A node holds rows from HTTP or `COPY` until 3 ms before the beat, so that they wake their leaders once | With free cores, 2 to 9% of the loop in six pairs of seven, and a third of the sleeps at best. But one that came late had to force a beat, or wait for a second. On full cores that was a fifth to a half more for the log, and no gain. It was built, and removed |
| Reserving a segment's blocks with `fallocate` | A test program's sync fell from 349 to 288 µs. In the server, steps of 4 MiB gave nothing, and the whole segment at once 47 ms a second against 49. Removed |
| `RWF_DSYNC` in place of `fdatasync` | The same CPU and sleeps, in that program |
| Having a client sleep through all but one of its six replies | Not built. Waking clients is an estimated 30 ns, but only when they share the nodes' machine |

Pieces of components and snapshots are no longer copied into their replies. That copy was 6 ns a record in a profile of 60 s; the change was not timed.

## What is left on six nodes

One profile of 7 s, before the first flush, with 600 views. The user-mode rows are rough groupings of its call tree. The floor is from earlier runs of the stand-alone program.

| ns a record | the server | floor | what the difference is |
|---|--:|--:|---|
| Sending | 86 | 44 | 625 sends a second on a node, against 525; colder caches; views. Over a third of it is waking the receiver |
| Receiving | 17 | 24 | The floor includes its followers' work |
| Sleeping, waking and timers | 40 | 21 | Ticks, the clock and views; two poll sets |
| The log's thread | 37 | 24 | It sleeps 4.7 times for each sync |
| Requests: RPC, admission, checks, outcomes, replies | 65 | | Checking frames is 12 of it, and admission 9 |
| Identity, and building entries | 76 | 31 | Repeats are 16; routing rows to slices, copies, and rows set aside |
| Filling slices | 36 | 0 | The floor leaves rows in their frames until they are flushed |
| Raft, log frames, followers, links | 70 | | 1,000 entries a second; checksums are 9 |
| The clock, views and the rest | 43 | | |
| **The loop and the log** | **470** | **144** | |

No function of ours has more than 11 ns. Fewer leaders and (b) together would leave a loop of about 300, so the budget needs more than both: slices that are frames, and a path for writes apart from RPC.

**At 80 machines,** 3 cores allow a node 37 ms a second for everything. The loop and log take 53 here, without TLS, and half of that is the kernel's. One leader and one group for each replica set would take 33.
