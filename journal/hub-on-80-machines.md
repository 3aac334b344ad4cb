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
