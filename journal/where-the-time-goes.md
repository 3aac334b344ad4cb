# Where the time goes

## The questions for many machines

1. On 80 machines of two cores, which phase of a final takes the time, and which machines are last? One host cannot say, since its nodes share their processors.
2. What does the same table show at 12M records a second under 1,200 varied views, before and after leaders stop keeping open panes? That load alone needs more than one host's cores.
3. Does that load hold once mergers no longer move with their partitions? Which messages make up its 1.8 GB a second, and what does a lost machine cost while the cluster is still on time?
4. With small seals, sets placed by size and shared pages, is every final within 5 s for ten minutes, also when a machine is lost? How long does the loss of a zone last, and are the answers right after it?
5. Do the earlier relief of slow leaders and the later suspension hold on machines? What do the heirs of a lost zone spend their time on, and does the checker's unexplained finding come again?
6. On the release's code: does that load hold for ten minutes with both faults? Do 6,000 views hold at 3M records a second? Does the utility's own load lose anything when a zone loses its power, which one host cannot show?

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

The cause turned out to be [mergers that moved with their partitions](mergers-stay.md), and [combiners that dropped finals](late-finals-stay-on-the-mergers.md) while they waited for one.

## With small seals, sets placed by size and shared pages (f20c4a1e)

This is one run with default options, and so 32 shards. **Its subscribers asked for gzip,** which those of the earlier runs could not. Without it the largest view alone is 185 MB a second through one machine.
The table is of its seconds 75 to 295, in which an hour closed. One node's samples were lost, and a neighbour's stand in for them in the shares of time.

| `mixed --hot-keys`: 12M a second, 1,200 views | before, with 16 shards | now |
|---|---|---|
| A final at the subscriber's node, typically | 6.4 s | 0.75 s. The limit is 0.14 |
| The latest final of each 5 s at any client, from the window's end plus the lateness | Over 15 s | 2.3 to 6.5 s |
| Cores in use, of 160 | 55 | 55: slices 15, event loops 18, revisions and stragglers 9, finals 5 |
| Records scanned for each one saved | 1.0 | 1.0 |
| **Phase: half, 90% and the last machine, s** | | |
| Leaders have answered the seal | 2.4, 2.8, 3.4 | 0.27, 0.35, 0.66 |
| Mergers have every answer | 3.2, 3.7, 4.9 | 0.46, 0.48, 0.55 |
| Mergers have published | 3.5, 3.8, 5.5 | 0.62, 0.71, 0.86 |
| Subscribers' nodes have the finals | 6.0, 6.4, 7.3 | 0.75, 0.84, 1.08 |
| They have made the last of their JSON | 6.1, 6.4, 8.8 | 0.75, 0.88, 2.11 |
| Leaders: computing, kernel and network, disk, idle, stolen | 28%, 28%, 1%, 38%, 6% | 21%, 26%, 1%, 49%, 4% |
| The last ones | Three machines, nearly always | No machine at more than 7 of 53 seals. The last JSON is the largest view's |
| MB a second between nodes | 1,770 | 1,590: the log 517, components 438, cells 355, results 120, mergers' copies 90, snapshots 53 |

The clients' figure includes the watermark's own lag, which was 1.2 s at the median. The rest of that run:

| when | what happened |
|---|---|
| 35 to 75 s | Finals were up to 14.6 s late, while sets widened and records were scanned up to 4.6 times |
| 297 s, a merger is cut off | Writes waited 2.4 s. The latest finals took 4 to 7.7 s for the next 90 s, and under 5 s from then on |
| 472 s, a zone is cut off, with 23 of the 32 mergers | Writes waited 11 s, and finals were 33 s late. Views were suspended, and some had not caught up when the run was ended |
| 540 s | A node crashed on [spooling an event](bugs/delivery-3-spooled-event-stops-a-node.md), which left eight groups without a majority. We restarted it after five minutes. Then one load machine's `bench` crashed |

Five load machines checked a tenth of their views, in 529 windows. Every finding was of a window from the zone's loss on. Each kept its first ten, and all but one of those said that no final had come.
**We gave the machines back before reading that one, so it may have been a wrong answer.** That benchmark [wrote to freed memory](bugs/machines-2-client-crash.md), through counters that we had added to find the bytes by message, and that may be [its cause](bugs/machines-1-lost-finding.md).

## A run that collapsed from the start (a6a0a880)

The same load, on other machines and with 50 minutes' more changes, was 17 s late after 70 s and 50 s late after 110 s, with no fault. We ended it at 160 s, unchecked.
These machines had 10% of their time stolen, and one merger 45%. That one also led two partitions, and took up to 7 s for each slice of 4.2 s. Every slice waited for it, while the machines were 40% idle.
It was relieved only after a minute, since its partitions had just moved. By then views had been suspended, and resuming them took 100M scans a second. We first blamed the widening of sets, but the run before had more of that.

A leader is now relieved 20 s after its first move, and [suspensions wait for that](small-seals.md). In the first run that had them, the same counters crashed a load machine after 5 s, and its feeds held the watermark.

## Two runs before the release

Both had the same load and default options. The first was of ee75bf83. The second had [the changes that it led to](after-a-zone-is-lost.md), and was of f894d658 with a44fa959. Their machines and seeds differed, so they do not compare closely.

| `mixed --hot-keys`: 12M a second, 1,200 views | first, 330 s | second, 600 s |
|---|---|---|
| **Before the zone's loss** | 182 s | 416 s, with a leader cut off at 266 s |
| Mergers have published: half, 90% and the last, s | 0.57, 0.69, 0.86 | 0.74, 0.91, 1.09 |
| Subscribers' nodes have the finals, likewise | 0.72, 0.94, 1.28 | 0.92, 1.04, 1.35 |
| The last JSON of an edge, from the watermark: median and worst | 1.6 s and 3.4 s | 2.2 s and 4.0 s |
| The latest final at a client, from the window's end plus the lateness | 5.1 s | 5.8 s |
| Machines: computing, kernel and network, idle, stolen | 21%, 25%, 46%, 8% | 24%, 24%, 42%, 9% |
| **After it** | | |
| Writes waited | 5.3 s | 6.4 s |
| The latest finals at one client, after 30 s and at worst | 18 s and 46 s | 9 s and 39 s |
| The latest final at any | 49 s | 208 s |
| Records scanned a second, for 12M saved | 89 to 195M | 66 to 237M |
| Views suspended | None | None |
| **The whole run** | | |
| Gaps between revisions, p99 | 66 to 95 s | 24 to 27 s |
| Windows checked, and wrong | 1,262 and 0 | 1,047 and 0 |

We gave the machines back before two of the second run's ten load machines had finished their check. One of those two alone compares the table's totals and reports CPU. The machine that was cut off in that run was no merger.

So neither run collapsed from the start. The changes for a lost zone halved most finals' delay in its first minute, and did not end it, and a few views did far worse. The survivors were 40 to 50% idle, while some were 80% busy, and every slice waited for those.
Reads of history went on for the rest of the run, and shards disagreed about once in two seconds, which is [a circle of its own](bugs/shards-1-disagreement-feeds-itself.md).

One more cluster answered the rest of the sixth question, on 0a93392e, and [the guide](../docs/guide/scale.md) has its figures. The utility's load lost nothing with a zone's power.
Under 6,000 views at 3M records a second, the nodes took about 60 of the 160 cores and saved 42k records a CPU-second. Finals were late all the same, and we did not trace why. So we did not try those views at 12M, nor 1,000 nodes.

## What stands in the way

1. **Every slice waits for the slowest leader,** and a hot partition cannot be split.
2. **After the loss of a zone,** subscribers that reconnect and shards that disagree have windows computed from the table, on a third fewer machines.
3. **The largest finals take their subscribers' node 2 to 3 s,** so they have little room for any other delay.
4. **The network takes as much processor time as computing.** Followers fetch every flushed and merged component, which is 36 bytes a record beside the log's 43.

## The realistic load on one host

These are the medians of three runs of `hub` that alternated with 0.5.1, in ns of processor time for a record. The estimated floor of the whole is 1,650.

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

Three more runs, of 031d6a04, saved 341k records a CPU-second, or 2,930 ns each: event loops 1,167, the analyst 643, views 689, flushes, merges and the log 317, and finding corrected records 122.
The aim is 2,700. The loops are two fifths of it. What the benchmark calls the analyst is [mostly the mergers' reads and comparisons](sums-of-stretches.md). Part of the gain came from [pacing restatements](restating-and-reading-less.md), so changed rows come 3 s later than in 0.5.1.

[The last three runs](../docs/internals/benchmark.md#results), of 90102091, saved 347k, so the 6 to 8% that the profile promised for [the sums of stretches](sums-of-stretches.md) and the loops did not show clearly. The ratio of 2.9 rests as much on 0.5.1, which gave 118k in this sitting and 140k in the one before.
