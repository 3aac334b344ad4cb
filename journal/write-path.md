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

**What is left.** Nearly all of the loop's cost is per request or per entry, and there are 64 partitions on 6 nodes with only
a handful of distinct replica sets. One Raft group and one slice for all of a table's partitions that share a replica set
would make entries ten times fatter. It would need groups to split when a partition moves, so it was not tried.
