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
