# The write path: where a record's time goes

**Problem.** Bare loops suggested 170 ns a record. The [baseline](baseline.md) took 2,360, and 1,450 of them on the event
loop. The estimate assumed long arrays in a warm cache. The real load is 40 feeds sending every 100 ms to 64 partitions,
so rows reach a partition 58 at a time, ten columns each, and a node has slept since it last saw that partition. On the
virtual machines at hand a miss in the cache or the TLB costs about 200 ns, and the first touch of fresh memory about
3 ns a byte. The loop's profile is flat: no function has more than 7%.

**Lingering.** A leader waits before it proposes, so that one entry, one message to each peer and one sync serve several
requests. Busy nodes beat in step by their wall clocks, so a node's own entries and its peers' share a sync. Single runs
of 20 s at 1.5M records/s on an idle 32-core machine, with 10 views:

| change | loop, ns a record | log | acknowledgement p99 |
|---|---|---|---|
| 20 ms linger | 744 | 56 | 33 ms |
| 35 ms linger | 634 | 34 | 50 ms |
| 20 ms, with 10 feeds rather than 40 | 566 | 41 | 35 ms |
| 20 ms, all nodes pinned to 3 cores | 662 | 40 | 50 ms |
| 20 ms, the loop napping 2 ms between polls | 659 | 42 | 35 ms |

The linger is 25 ms: at 30, longer runs had a p99 of 53 to 55 ms against a target of 50. It applies only when requests
overlap and bring many rows, so a lone client or a few inserting single rows never wait. It first followed the rows that
the node itself received. With 80 nodes each gets few rows but every request, so they never lingered and logged 500 bytes
a record; it now follows the size of the senders' whole batches.

**A wrong guess: that wake-ups were the cost.** System calls were over a quarter of the loop, and the nap above looked
like 11%. The full design (commit `12820ad`) napped between polls unless a worker finished, and kept requests encoded until
2 ms before the beat, so that they would be decoded into a warm cache. Timed alternately, three runs each, it gave 1,060k,
1,063k and 1,216k records per CPU-second against 833k, 1,041k and 1,049k: 2% between the medians, with the outliers on both
sides explained by the host's other tenants. Its p99 was 61 to 72 ms against 53 to 55 in the undisturbed runs. It was
reverted. On an 8-core machine naps of 1.5 and 4 ms had changed nothing either, which should have been warning enough.

**What did pay** is in [storage](storage.md): followers that keep entries encoded and take the leader's components, slices
packed as they fill, and an allocator that keeps its pages.

**The allocator, again.** These were measured on a machine with two to four times as many runnable threads as cores, where
records per CPU-second varied by a fifth between runs. So they are shares of the loop's samples, and no gain in the total is
claimed.

| cost | before | after | change |
|---|---|---|---|
| page faults, 30 to 45 s into a run | over 15% | 0.1% | a worker keeps 32 MiB of free memory touched |
| the allocator's own code | 9.5 to 11.3% | 6.6 to 6.8% | a thread's cache is swept every 4 MiB, not every 64 KiB |
| starting searches of the disk | 2.5% | 0.7 to 1.1% | their snapshots leave out the slices |

Six nodes grow by 1.3 GB every 10 s until the first flushes, a minute in, and each fault clears a whole huge page. The reserve
saves no CPU: it moves those stalls off the loop, to work that is counted as `merge`. Memory after 130 s was 10.0 GB with it
and 9.8 without.

Once the machine was quieter, all three changes were run alternately with the build before them, twice each for 25 s, all of it
while memory grows. Acknowledgement p99 was 63 and 84 ms against 319 and 262, which still misses the target of 50. Records per
CPU-second were 539k and 544k against 477k and 524k.

Huge pages for jemalloc's metadata, no padding of large allocations and splitting of any free run, tried together,
changed neither memory (8.66 GB against 8.68) nor the allocator's share (11.0% against 11.3).

## A second look: every wake-up is cold

**What the machine charges.** A small test program on the loaded 32-core guest gave 17 ns for a dependent load within 1 MB, 160 ns
within 8 MB and 300 to 330 ns beyond; 15 ns each for misses that overlap; and 4 to 8 ns a byte for a first touch. The profile agreed in
odd places. Copying 58 one-byte outcomes at commit took 550 ns, which is three dependent misses on data written 8 ms before.
A `sendmsg` took 50 µs or more. So the loop pays for the lines of data and code that each wake-up touches, and hardly for instructions.
Counters for cycles and misses do not exist on these guests, so that is an inference.

The same build cost 700 to 1,100 ns of loop on different hosts, and hours. So each change below ran beside the build before it, at the
same moment and on the same ten cores, for 30 s with one view, while other jobs held the host at a load of 55 to 225. One run each:

| change | loop before, ns a record | after | also |
|---|---|---|---|
| Small requests stay in their sockets until the beat | 1,060 | 951 | |
| Slices are filled many entries at a time; grouped identity slots; repeats compared in steps; requests freed at the beat; no search where no component overlaps | 1,025 | 964 | Searches 20 to 0 |
| A sync starts once the busy groups have joined; offers are fetched a column ahead | 900 | 877 | The log's thread 113 to 92 |

**Quiet sockets.** The nap above woke every 2 ms for requests that came every 2.5, so it gathered nothing. Now a flooded node raises
`SO_RCVLOWAT` on the sockets of clients that send small requests, and lowers it at the beat on those that hold bytes. That needs nothing of
Asio or TLS, and leaves peers, queries and large requests prompt. Sleeping the whole loop would have added half a beat to every hop of a
query, and having clients send in step would have cost a whole beat whenever one was late. The price: a feed's report to the table
clock shares its socket, so a sender with one request in flight can need two beats for each.

**Searches that found nothing.** Three records in 10,000 are days late, and each sent a job to a worker to search components that did not
reach back that far. A table with a week of data does search for them, so the beat waits up to 3 ms for searches under way.

**A wrong guess: that freshly decoded rows are in the cache.** With 86% of requests under 3 ms old at the beat, merely touching their
columns still took 18 ns a row, and a second copy of them, wholly warm, 13. One beat passes about 2 MB through a 1 MB cache that a
sibling thread shares. Dropping the prefetch of offers had therefore made that copy the loop's largest item, and it came back.

**A wrong guess: that partitions were the cost.** One Raft group for all partitions of a replica set would make entries ten times fatter,
and `partitions = 6` shows the most that it could give: 939 to 768 ns of loop on one idle host, 988 to 732 on another. That is a tenth
of the whole for groups that must split whenever a partition moves, so it was not built. A linger of 35 ms gave 926 against 939 there,
with a p99 of 59 ms.

**What gave nothing.** Link-time optimisation, side by side with all 600 views: 859 ns of loop against 870, and the same total. Two
flushes at a time in place of six, to save their scratch memory: 1,320 MB a node against 1,302, and 231 ns of flush against 253. That
stayed, since it spreads the burst. A node's 1.1 GB of live memory is 410 MB of followers' entries, 260 of slices and 150 of fresh components.

**Refusing is not pushing back.** Three nodes of 300 MiB, offered three times what they could take, saved 24M records and refused 232M,
each of them sent and decoded. A refused request now waits, without its rows, until others end. In a like run they refused 73M for 29M
saved, and the senders used half the CPU. The rate did not rise: with so little memory it is set by flushes.
Room is also judged without the request's own size, which had let small requests starve large ones. In 4 s of such a flood
each feed now gets 47 to 50% of its load through, where some got none.

**What is left,** in ns a record from a profile of 1,500 in all on the loaded host: the kernel's share of messages, wake-ups and syncs, 360;
decoding, regrouping and encoding a leader's rows, 130; identity, 70, half of it for the 1% of repeats; filling and packing slices, 50;
Raft and the copies for three logs, 130; flushes, 175; and the first touch of memory, 100 or more while a node grows. Passing clients'
encoded rows through to the log would save an estimated 110, but needs a second decoder, and does worse when a request has few rows for each partition.

## A third look: frames, an heir, and small slots

**Problem.** A row was decoded, regrouped, encoded for the log, decoded again and packed, and both followers held every entry in memory.
On an 8-core machine with 4 server cores, 0.2.0's loop took 551 to 637 ns a record, of which that path was 181, and 25 more for followers.
These are single profiles, on a host that was slower than the ones above.

| step | the rows' path, ns a record | what the profile said |
|---|---|---|
| 0.2.0 | 181 and 25 | |
| Senders pack a frame for each partition, and it is logged as it is | 195 to 197 | **No gain.** Unpacking was scalar (14), repeats took 35 and identity 37. The work that went had been warming the cache for the work that stayed |
| Unpacking with `__builtin_shufflevector` and indices from memory | | The compiler made it scalar: 65 ns. It uses intrinsics now |
| One table of 8-byte identities for every 250 ms, or 62 ms, of event time | identity 43, at 11 bytes a row | Worse than 0.2.0's 32 to 35, at 6 bytes |
| One array of 4-byte slots, placed in bands by time | identity 18 | A beat's rows fall in a few bands, which stay warm |
| All of it, with only the heir holding entries | 146 and 10 | Filling slices 34, arrival 26. The loop took 418 to 434, with the [new links](links-and-beats.md) and one view |

**A wrong guess: that the guest's guard against speculative store bypass slowed the loop.** A test program showed that it did not.

**Followers.** Keeping entries only in the log would make every takeover a read of up to a minute of log. So one follower, the heir, keeps them, and the other
rereads its log if it must lead. A node's resident memory went from 1.54 to 1.35 GB.

**Not built.** Fewer leaders would make requests fatter, but triple a leader's memory and a takeover's work, and put scans on fewer nodes. One Raft group for each
leader is still known only by the proxy above.

**Why the whole moved so little.** The roofline of 330 ns counts work on rows. Work for each request was about 130 ns a record, 72 of it in 2,400 replies a second,
and it grows when feeds have connections of their own. The first touch of memory, 2.7 ns a byte, was 177 to 390 ns in short runs. On 80 machines a request brings a partition
six rows, and a node's profile is flat: of 8,300 ns a record, 2,500 were system calls and no function of ours had 1%. The next gain is in fewer requests and replies, not in cheaper rows.

## The whole, on an idle machine

`millrace bench grid --seconds 60 --json` on 32 idle AMD EPYC cores, in this order, after touching 48 GiB of memory once and with no warm-up run.
0.2.0 (93cf613) ran its own benchmark, whose feeds share connections. Every run was right. The kinds of work are in ns a record.

| commit | seed | records per CPU-second | second half | loop | flush | log | pane | revision | scan | merge | ack p50, p99, worst (ms) | final p99, worst (ms) | largest node (GB) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|---|--:|
| 0.2.0 | 2796975912 | 1,056,690 | 1,287,219 | 546.0 | 129.2 | 38.0 | 31.1 | 82.5 | 108.0 | 9.1 | 18.8, 37.7, 72.1 | 116.5, 120.6 | 1.69 |
| 8aae501 | 2513562681 | 1,205,767 | 1,566,377 | 458.1 | 116.5 | 27.3 | 85.9 | 27.6 | 103.7 | 8.2 | 24.1, 43.6, 119.9 | 117.5, 125.7 | 1.48 |
| 0.2.0 | 920066809 | 1,068,634 | 1,296,717 | 544.0 | 125.6 | 37.3 | 33.1 | 78.5 | 105.1 | 9.9 | 19.1, 37.5, 73.4 | 114.0, 120.1 | 1.73 |
| 8aae501 | 504037913 | 1,205,813 | 1,487,895 | 463.9 | 115.5 | 27.9 | 76.7 | 34.2 | 100.5 | 8.3 | 24.6, 44.7, 135.9 | 115.7, 121.8 | 1.47 |
| 0.2.0 | 2965137656 | 1,044,017 | 1,319,022 | 558.2 | 126.1 | 39.2 | 25.9 | 87.8 | 108.5 | 9.6 | 19.4, 38.3, 78.3 | 110.5, 116.3 | 1.62 |
| 8aae501 | 2198904669 | 1,251,480 | 1,553,923 | 449.3 | 110.0 | 27.0 | 72.4 | 34.2 | 95.2 | 8.5 | 24.6, 46.2, 121.9 | 120.8, 130.7 | 1.47 |

The medians give **1.14 times 0.2.0, against a target of 2.5.** ([The manual](../docs/internals/benchmark.md#results) has the release's 1.25, whose further gain is in the last merges of a short run.) Of the 117 ns saved, 88 are the loop's, which is still 55% of the whole. Panes and
revisions traded places, and their sum hardly moved. Acknowledgements got slower, by 7 ms at p99; these runs do not say why.
In both releases 20 to 22 CPU-seconds came after the load ended, of 71 to 74 in all now and 83 to 85 before. ClickHouse was not run.

The control for the manual's single runs of 992422b, with no options, gave 1.31M records a CPU-second, 45 ms for acknowledgements and 103 ms for finals, both at p99.
