# Where the time goes

## The questions for many machines

1. On 80 machines of two cores, which phase of a final takes the time, and which machines are last? One host cannot say, since its nodes share their processors.
2. What does the same table show at 12M records a second under 1,200 varied views, before and after leaders stop keeping open panes? That load alone needs more than one host's cores.

## Method

There were 80 servers of two cores and 8 GiB in three zones, with `--memory 6GiB`, TLS and syncs, and ten load machines of four cores. A round trip takes 2 ms. The network is a tunnel that uses the machines' own cores,
and their speeds differ by up to a factor of two. Each table is one run, made by `bench/phases.py` from the nodes' logs and from samples of `/proc` ten times a second.
A phase is one step of a final. Its times count from when the watermark passed the window's edge, and are the median of all edges, with the worst edge in brackets.

**The limit** of a final is what cannot be done before the watermark passes. That is one Raft commit of the seal (3 ms) and five hops (5 ms): the clock to a merger, to a leader, back, to the subscriber's node, and to the client.
Everything but the stragglers can be scanned and merged beforehand. At 12M records a second, a leader's stragglers took 0.13 s in a prototype, so the limit there is about 0.14 s. Neither figure counts assembling the rows.

## Before: leaders keep open panes (f378f14d)

| | `grid`: 1.5M records a second, 600 views | `mixed --hot-keys`: 12M a second, 1,200 views |
|---|---|---|
| A final: typical, and the slowest 1% | 0.16 s and 0.33 s. The limit is 0.008 | 28 s, and over 80. The limit is 0.14 |
| An acknowledgement: typical, and the slowest 1% | 51 ms and 183 ms. The limit is 5 | The slowest 1% took 0.3 to 5.6 s |
| Cores in use, of 160 | 6.2 | 61: revisions 27, event loops 13, finals 10, other scans 9 |
| Records scanned for each one saved | 1.0 | 10 |
| Answers | Right, in 290 windows | Not checked: the run was ended after 130 s, with views suspended |
| **Phase: half, 90% and the last machine, s** | | |
| Leaders have answered the seal | 0.05, 0.05, 0.07 (0.12) | 3.9, 5.1, 14.8 (43.5) |
| Gatherers have added their branches | There are none | 5.0, 10.1, 15.0 (44.0) |
| Mergers have every answer | 0.09, 0.09, 0.09 (0.11) | 10.7, 13.5, 15.2 (44.2) |
| Mergers have published | 0.12, 0.13, 0.13 (0.16) | 11.9, 13.6, 15.4 (45.4) |
| Subscribers' nodes have the finals | 0.13, 0.14, 0.15 (0.18) | 23.8, 26.9, 28.1 (40.5) |
| **Until 90% of the mergers had published** | | |
| Leaders: computing, kernel and network, disk, idle, stolen | 3%, 13%, 0%, 75%, 7% | 30%, 26%, 1%, 34%, 9% |
| Mergers, likewise | 11%, 25%, 1%, 56%, 8% | 40%, 30%, 0%, 23%, 7% |
| What the idle ones waited for | Leaders for the pull and the seal's commit, and mergers for their answers | The last leader |
| **The last ones** | No machine was last more than twice, and the tail was 0.02 s | One leader was last at 11 of 19 edges, taking 9.3 s where the median took 0.23. It was of usual speed and 80% busy, and also merged a shard |

**The utility's load mostly waits,** and has thirty times the room that its promise needs. **The large load has a long tail, which is more work:** 90% of the leaders were done after 5 s, and the last after 15.
The cluster made that work itself. Leaders moved 112 times with no fault, each move had open records read again, and revisions took nearly half of all processor time.
A fifth of all samples were the kernel clearing fresh pages, which is dear on these machines. So the design had to change, and not the kernels.

## On the way: five more runs of the large load

Each is one run of 110 to 180 s. None was checked. The machines of all but the first had had their memory touched before, since a fresh page is dear on them.

| code | table, shards | finals | scans of a record | what went wrong |
|---|---|---|--:|---|
| [Slices and deltas](leaders-without-panes.md), first version | Default, 16 | 30 s late, then none | 17 | Each shard's tail was a scan, and tails grew as slices lagged. [Leaders moved 235 times](load-by-need.md) |
| The same | Spread, 8 | 9 to 52 s | 15 | A burst on one node had views suspended, and their subscribers computed them from the table |
| No tails on busy tables, and later suspension | Default, 8 | 10 to 34 s, then none | 2 | Machines were 42% idle. Slices were read one round at a time, and each round waited for another slowest leader. Later a slow leader was taken for missing, which brought tails back |
| The same | Spread, 8 | 4 to 35 s | 1.3 | The same rounds |
| Eight slices under way | Default, 16 | See below | 1.0 | |

We guessed wrongly twice. We took the collapse for the cost of scans, and it went on in another form once they were shared. Then we took the late finals for the way to the subscribers, and it was one lagging shard.

## After: slices and deltas (e3248485, with two changes that landed just after it)

The first column had 16 shards, by a switch that is not in the product, and is of its seconds 40 to 145. The second had the default of 8, other views, and lasted 70 s.

| `mixed --hot-keys`: 12M a second, 1,200 views | 16 shards | default options |
|---|---|---|
| A final at the subscriber's node: typical, and the worst | 6.4 s and 15.9 s. The limit is 0.14 | 6.5 s and 12.1 s |
| An acknowledgement: the slowest 1% of each 5 s | 0.3 to 2.9 s | 0.3 to 1.8 s |
| Cores in use, of 160 | 55: event loops 19, views 33 | 35 to 78 |
| Records scanned for each one saved | 1.0 | 1.36 |
| Answers | Not checked | Right, in 1,082 sampled windows. No view was suspended, and revisions were up to 45 s apart at p99 |
| **Phase: half, 90% and the last machine, s** | | |
| Leaders have scanned the slice, before the watermark | -22.6, -21.0, -10.4 (0.9) | -8.7, -7.3, -1.4 (9.2) |
| Leaders have answered the seal | 2.4, 2.8, 3.4 (9.5) | 4.0, 4.3, 4.9 (15.9) |
| Mergers have every answer | 3.2, 3.7, 4.9 (10.6) | 1.9, 2.8, 5.2 (9.9) |
| Mergers have published | 3.5, 3.8, 5.5 (11.9) | 2.4, 3.1, 6.5 (10.4) |
| Subscribers' nodes have the finals | 6.0, 6.4, 7.3 (15.2) | 6.4, 6.5, 6.9 (10.5) |
| They have made the last of their JSON | 6.1, 6.4, 8.8 (15.9) | 6.4, 6.5, 7.5 (12.1) |
| **Until 90% of the mergers had published** | | |
| Leaders: computing, kernel and network, disk, idle, stolen | 28%, 28%, 1%, 38%, 6% | 26%, 26%, 1%, 42%, 5% |
| Mergers, likewise | 30%, 30%, 0%, 34%, 5% | |
| What the idle ones waited for | The slowest leader of each round, and then the slowest shard | The same |
| **The last ones** | Three machines were last with 23 of 25 slices, and took 2 to 5 s where the median took 1.1. They were faster than the median, but 74 to 78% busy against 54%. Two of them also merged | |

A leader counts as done when it has answered the last shard to ask, so its time includes waiting for a shard that is late.

**It does not hold for ten minutes.** The run with 16 shards went on. After its hour closed at 200 s, finals were 20 s late. From 240 s subscribers' nodes computed windows from the table, at over 20 scans for each record saved.
Views were suspended at 280 s, and finals were 70 s late. We did not trace why those nodes did not get the windows from the mergers. A machine lost its power at 289 s, and writes then waited 11 s.

## What stands in the way

Finals are about 45 times the limit. The tail is more work on a few machines, and everyone else waits for it.

1. **The busiest machines have several roles.** A leader of a hot key, a merger and a gatherer can be one node, and placement weighs only the bytes that a node leads.
2. **A seal is one round at a time, and waits for its slowest leader and then its slowest shard.** The median leader's step takes 0.2 s, and the last answer comes 4.9 s after the watermark.
3. **A subscriber's node that misses finals computes them from the table,** which takes processors from the shard that is late.
4. **The network takes as much processor time as computing.** Nodes send 1.8 GB a second, of which records are 0.6 and cells 0.65.
5. **Some finals have millions of rows** ([figures](delivery-of-large-results.md)), and one hour of distinct meters [outgrows a merger](packed-panes.md).
6. **Leaders spread only after 10 to 25 s,** which spends the lead that slices have on the watermark.

## The realistic load on one host

These are the medians of [three alternating runs of `hub`](../docs/internals/benchmark.md#the-realistic-load), in ns of processor time for a record. The estimated floor of the whole is 1,650.

| class of work | 0.5.1 | acdce1a9 |
|---|--:|--:|
| Revisions | 3,816 | 77 |
| Event loops | 1,407 | 1,264 |
| Background scans, which now include slices | 971 | 1,331 |
| Finals | 848 | 518 |
| Finding corrected records | 334 | 401 |
| Flushes, merges and the log | 375 | 262 |

Revisions are nearly all of the gain. The two runs with slow acknowledgements (521 and 660 ms at p99) spent 400 ns on finding corrected records and less on flushes and merges, and the quick one spent 159 ns.
So their history was probably merged before the load, which makes that search dearer. We did not confirm it.
