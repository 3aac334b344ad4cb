# The realistic load on 80 machines

## The question

One host cannot say whether `bench hub` at its full size gets every final within 5 s on 80 small machines: it has 32 cores, no gatherers at this load, and links that are all alike. The preview of 0.6 was typically 72 s late there, and on time on one idle host. Now that [the log names the cut](named-cuts.md) and both faults that showed it on one host are gone, does the load hold there, also while a machine is slow, one loses power and a zone is cut off? And what does a record cost?

The question is about 80 machines, so no smaller cluster answers it.

## The method

There were 80 servers of two cores and 8 GiB in three zones, with `--memory 6GiB`, TLS and syncs, and one load machine of eight cores. The table had default options, and so 160 partitions and 32 shards. A round trip takes 2 ms. The network is a tunnel that uses the machines' own cores, and their speeds differ by up to a factor of 2. Each figure is from one run of `bench hub --history-seconds 120`, with 30M meters, 1.5M records a second, 600 views and 400 subscribers.

## Before: the preview, commit 6ac57f47

A model tester made these two runs, with no fault. They had 8 shards.

| | first run | second run, ended at 125 s |
|---|---|---|
| Finals at the subscribers | Typically 72 s late, and 140 s at p99 | 3 s at the first edge, then 29 s, and growing to 75 s |
| Records scanned for each one saved | 589 | 100 to 300 |
| Records per CPU-second | 22k | Not measured |
| Mergers have published: half, 90% and the last, s | 1.3, 2.0, 2.2 | 0.9, 1.0, 1.1 |
| Until then, leaders were computing, in the kernel, on disk, idle, stolen | 22%, 18%, 1%, 52%, 8% | 29%, 21%, 1%, 39%, 10% |
| Mergers, likewise | 34%, 23%, 1%, 32%, 10% | 33%, 22%, 1%, 32%, 12% |

The mergers were nearly on time. Their shards disagreed, so the subscribers' nodes computed each final again from the table.

## With named cuts: commit 2b35adff

The run took 300 s, and an hour closed in it. From 138 s on, one fault followed another: a merger's disk at 20 operations a second for 22 s, sixteen busy loops on another for 27 s, a third's link with 200 ms of delay and 3% loss for 27 s, a fourth without power for 10 s, and a zone cut off for 35 s.

**All 13,439 finals came within 3.3 s of the watermark,** typically in 0.66 s and in 1.6 s at p99. The 120 windows that were checked were right. The least that a final could take is about 0.008 s: one commit of the seal, and one trip each to the leaders, the mergers and the subscriber's node.

These are the 75 s before the first fault.

Seconds after the watermark: the median of 8 edges, and the worst.

| phase | machines | half | 90% | last |
|---|--:|--:|--:|--:|
| Leaders have scanned the slice | 64 | -28.87 (-19.79) | -28.82 (-19.74) | -28.73 (-17.63) |
| Mergers have added it | 32 | -28.70 (-26.89) | -28.65 (-17.86) | -28.61 (-17.58) |
| Leaders have answered the seal | 63 | 0.33 (0.59) | 0.35 (0.60) | 0.37 (0.67) |
| Gatherers have added their branches | 41 | 0.27 (0.40) | 0.35 (0.62) | 0.43 (0.68) |
| Mergers have every answer | 32 | 0.32 (0.47) | 0.35 (0.50) | 0.46 (0.69) |
| Mergers have published | 32 | 0.36 (0.50) | 0.46 (0.57) | 0.51 (0.76) |
| Subscribers' nodes have the finals | 80 | 0.53 (0.79) | 0.56 (0.80) | 0.57 (0.90) |
| They have made the last of their JSON | 80 | 0.53 (0.79) | 0.56 (0.80) | 0.59 (0.92) |

| until 90% of mergers had published | computing | kernel and network | disk | idle | stolen | MB/s sent | most GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2 followers | 3% | 10% | 2% | 83% | 3% | 1.0 | 0.4 |
| 35 leaders | 16% | 15% | 1% | 67% | 1% | 4.5 | 1.7 |
| 43 mergers | 19% | 16% | 1% | 61% | 3% | 4.4 | 1.8 |

| all the time | computing | kernel and network | disk | idle | stolen | MB/s sent | most GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 2 followers | 3% | 12% | 2% | 80% | 3% | 1.2 | 0.4 |
| 35 leaders | 10% | 15% | 1% | 73% | 1% | 4.4 | 1.7 |
| 43 mergers | 12% | 16% | 1% | 67% | 3% | 4.0 | 1.8 |

| last to finish | edges | role | slowness, over the median | busy | its step, and the median, s |
|---|--:|---|--:|--:|--:|
| base_answered: node22 | 3 | mergers | 0.58 | 47% | 0.14, 0.06 |
| base_answered: node20 | 2 | mergers | 1.23 | 50% | 2.07, 0.06 |
| base_answered: node77 | 1 | mergers | 0.59 | 32% | 0.08, 0.06 |
| answered: node22 | 3 | mergers | 0.58 | 47% | 0.09, 0.03 |
| answered: node77 | 2 | mergers | 0.59 | 32% | 0.03, 0.03 |
| answered: node19 | 1 | mergers | 0.79 | 29% | 0.05, 0.03 |
| merged: node66 | 3 | mergers | 1.10 | 36% | 0.12, 0.03 |
| merged: node7 | 2 | mergers | 1.03 | 38% | 0.07, 0.03 |
| merged: node18 | 1 | mergers | 1.04 | 35% | 0.05, 0.03 |

Machines mostly wait, and the tail is short. Of a final's 0.55 s, 0.3 s pass before the leaders have answered, though a leader's own step takes 0.03 s.

It missed these aims:

| | measured | aim |
|---|--:|--:|
| Records per CPU-second | 53k over the run, and about 70k between the faults | 150k |
| Records scanned for each one saved | 16 | 3 |
| The longest gap between revisions | 119 s, and 15 s at p99 | 30 s |

Each change was scanned 58 times, about twice for each shard. After the zone's loss, 540 restated windows were computed from the table, which made 11 of the 16 scans. Event loops took 12 of the 21 cores in use, for 55,000 messages a second, and 2.7 cores with no load.

## Ten minutes without a fault: commit 0b272e56

This commit also scans a restatement's changes once for all shards, and has relays from 21 leaders on. An hour closed in the run, and the 209 windows that were checked were right.

**It missed the 5 s at its last edge.** Finals typically took 0.8 s, and up to 3.8 s for nine and a half minutes. The last edge's took up to 6.6 s.

| seconds of the load | 40 to 200 | 200 to 400 | 400 to 600 |
|---|--:|--:|--:|
| Records scanned, millions a second (1.5 are saved) | 1.4 | 1.4 | 68 |
| Changes scanned, millions a second | 1.8 | 2.1 | 3.2 |
| Cores: event loops | 11.5 | 14.1 | 13.2 |
| Cores: leaders' deltas and mergers' finals | 3.2 | 4.1 | 4.7 |
| Cores: restated windows, slices and queries | 2.7 | 5.4 | 9.8 |

These are the last three minutes.

Seconds after the watermark: the median of 18 edges, and the worst.

| phase | machines | half | 90% | last |
|---|--:|--:|--:|--:|
| Leaders have scanned the slice | 50 | -28.91 (-28.55) | -28.81 (-28.44) | -28.27 (-27.09) |
| Mergers have added it | 32 | -28.19 (-26.99) | -28.12 (-26.76) | -28.09 (-26.56) |
| Leaders have answered the seal | 52 | 1.37 (3.77) | 1.42 (3.79) | 1.42 (3.79) |
| Gatherers have added their branches | 46 | 1.28 (3.60) | 1.40 (3.78) | 1.41 (3.79) |
| Mergers have every answer | 32 | 0.91 (3.36) | 1.15 (3.53) | 1.38 (3.64) |
| Mergers have published | 32 | 0.97 (3.39) | 1.27 (3.64) | 1.42 (3.79) |
| Subscribers' nodes have the finals | 80 | 1.32 (3.92) | 1.42 (4.08) | 1.50 (4.28) |
| They have made the last of their JSON | 80 | 1.32 (3.78) | 1.42 (4.03) | 1.54 (4.50) |
| They have read the last that was not passed on to them | 76 | 6.14 (6.14) | 6.31 (6.31) | 6.42 (6.42) |

| until 90% of mergers had published | computing | kernel and network | disk | idle | stolen | MB/s sent | most GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 5 followers | 2% | 11% | 1% | 82% | 4% | 2.4 | 1.1 |
| 43 leaders | 19% | 18% | 1% | 57% | 5% | 4.5 | 2.6 |
| 32 mergers | 17% | 18% | 1% | 61% | 3% | 4.3 | 2.4 |

| all the time | computing | kernel and network | disk | idle | stolen | MB/s sent | most GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 5 followers | 3% | 11% | 1% | 82% | 3% | 3.5 | 1.1 |
| 43 leaders | 16% | 18% | 1% | 59% | 5% | 5.2 | 2.6 |
| 32 mergers | 19% | 19% | 1% | 58% | 3% | 5.2 | 2.4 |

| last to finish | edges | role | slowness, over the median | busy | its step, and the median, s |
|---|--:|---|--:|--:|--:|
| base_answered: node5 | 14 | leaders | 0.94 | 39% | 0.55, 0.08 |
| base_answered: node31 | 1 | leaders | 1.03 | 44% | 0.13, 0.08 |
| base_answered: node78 | 1 | leaders | 1.08 | 47% | 0.14, 0.08 |
| answered: node18 | 3 | mergers | 0.76 | 51% | 0.05, 0.05 |
| answered: node75 | 3 | mergers | 0.95 | 40% | 0.04, 0.05 |
| answered: node65 | 2 | mergers | 0.92 | 34% | 0.06, 0.05 |
| merged: node7 | 3 | mergers | 0.83 | 53% | 0.09, 0.04 |
| merged: node65 | 3 | mergers | 0.92 | 34% | 0.04, 0.04 |
| merged: node29 | 2 | mergers | 0.58 | 53% | 0.06, 0.04 |

Half of the mergers had their answers only after 0.9 s, since each waits for the slowest leader. That was one machine at 14 of 18 edges, which took 0.55 s for a slice where the median took 0.08. It never lagged by the balancer's measure, and delayed no final by over 3 s.

From 400 s on, subscribers' restated windows were computed from the table, with no fault. Near the end the balancer moved 34 leaders. A new leader has no pinned cuts, so the shards made 645 finals at different cuts, and those were read again at a later one. That added 2.4 s to the 3.8 s that the mergers had taken. One statement of the load then took 78 s.

### The next question

Does that recomputing begin because a set's history has reached its fixed sixteenth of the views' memory, 96 MiB, though the largest node used 2.6 GB of 6.4? And is it what makes finals late in the end? The same run with that limit lifted answers both.

## A wrong guess: the same run with that limit lifted

This was commit bdc59e0e with [one patch](patches/history-takes-free-memory.patch), the same seed, and other machines. The 209 windows that were checked were right.

**The recomputing began at the same moment,** between 400 and 440 s, and was as large. So that limit is not its cause, and the patch was left out.

**All 28,920 finals came within 3.0 s** this time, typically in 0.79 s. Few leaders moved after the first three minutes. So the recomputing alone makes no final late: the miss above also needed leaders that moved while the machines were busy.

| | 0b272e56 | with the patch | aim |
|---|--:|--:|--:|
| The latest final | 6.6 s | 3.0 s | 5 s |
| Changed rows at their subscribers, at worst | 37 s | 14 s | 60 s |
| Changed windows sent whole, at worst | 61 s | 52 s | 60 s |
| Gaps between a view's revisions, p99 and worst | 19 s, 153 s | 17 s, 480 s | 30 s |
| Records scanned for each one saved | 28 | 23 | 3 |
| Records per CPU-second | 50k | 44k | 150k |

## What stands in the way

- **Recomputed history.** Until 400 s, records were scanned about 1.6 times and changes about 50 times each, which together is near the aim of 3. What then drops the mergers' old panes is not known, and no counter shows it. Both runs had one seed, so it may be one backdated move of a feeder, after which `PullPlanner::absorb_changes` drops all history up to the stale stretch. Nothing reads it back.
- **Moves of leaders.** A new leader lacks its predecessor's pinned cuts. Each of the three runs had 600 to 1,100 finals that shards had made at different cuts, all while dozens of leaders moved.
- **Changes are still scanned 40 to 60 times,** and not once. Sharing a restatement's scan worked on three simulated shards, but gained at most a third on 32.
- **Event loops take 11 to 14 cores,** where 150k allows 10 in all. A leader answers about 30 pulls a second, and as many after the load has ended. In a profile of 20 s, the loop was 57 to 76% of three nodes' time, and a quarter of it was system calls. No one function stood out. [The counts](what-wakes-a-loop.md) are by kind.
- **The worst gap between revisions may be no fault.** The benchmark counts the time between two messages of a view, and a view whose rows stay empty sends none. On one host, runs of 65 s had gaps of up to 64 s. It needs a measure that leaves those out.
