# Costs in the simulation

On 320 one-core machines, the death of one merger stopped all writes for over two minutes, and 29 billion records were scanned for 299
million saved. No seed had shown anything like it, because work was free in the simulation: a node could answer any number of calls,
and dial any number of peers, in no time. So a timeout that added work never caused another timeout.

## What is priced

`sim::Costs` gives a node a loop that does one thing at a time, workers that get what the loop leaves, links that open one after another,
and a rate for each link. It is off by default, so existing seeds are unchanged.

Real code takes no simulated time, and there were three ways to price it.

| | |
|---|---|
| Measure the thread's CPU time | Not repeatable, which is the point of a seed |
| Have the code declare its costs | Puts the simulation into every layer, and is as wrong as its author's guess |
| **Price the metrics that count work** | Chosen. They exist already, and a test can let one record stand for thousands. The charge comes when the count rises, so it delays the next job, not the one that did the work |

## The collapse, on 0.2.0

`WorkOfAFault` has 200 one-core nodes, 120 views, 400 subscribers, and a feed of 12,000 records in each stretch of 20 s. It strikes the
busiest merger three times in turn, just as a window closes. A pause or a cut lasts 10 s.

| stretch | records scanned | links opened, at both ends | messages | MB | slowest write | slowest final |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 15,451 | 0 | 227,000 | 33 | under 0.1 s | 0.05 s |
| Paused | **322,571** | 3,218 | 467,000 | 162 | 1.2 s | **5.4 s** |
| Cut off | 39,735 | 1,215 | 405,000 | 64 | 2.0 s | 1.1 s |
| Power lost | 23,257 | 1,194 | 361,000 | 36 | 1.1 s | 1.1 s |
| No views: calm | | 0 | 144,000 | 13 | under 0.1 s | |
| No views: the worst of the same faults, at ordinary nodes | | 26 | 135,000 | 13 | 1.2 s | |

So the other layers add nothing when a node fails, and views added 20 times their normal scans. The stop of all writes was not reproduced: the
simulated table holds a minute of records, and the storm ends once they have been read.

**The time to open a link decides, and CPU hardly does.** The first guess was the other way round. With one loss of power in 30 s, which have 18,000 records:

| to open a link | scanned while calm | after the fault | slowest final |
|---|--:|--:|--:|
| 5 ms | 22,639 | 40,953 | 2.1 s |
| 20 ms | 24,047 | 303,571 | 5.3 s |
| 20 ms, and CPU three to five times dearer | 24,069 | 269,680 | 5.5 s |
| 50 ms | 32,963 | 39,233 | 1.2 s |

At 20 ms, 200 followers that turn to one standby keep it silent for longer than they wait, so they all move on again. At 50 ms the
cluster scans more even while calm, probably because the subscribers' first arrival has already scattered them over several mergers.

## With elected mergers

| stretch | records scanned | links opened | messages | busiest node, ms | slowest write | slowest final |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 12,146 | 0 | 330,000 | 176 | under 0.1 s | 0.3 s |
| Paused | **14,557** | 68 | 349,000 | 187 | 1.1 s | 2.6 s |
| Cut off | 12,058 | 375 | 356,000 | **463** | 1.1 s | 2.6 s |
| Power lost | 12,038 | 78 | 340,000 | 187 | 0.6 s | 1.4 s |

The cascade was gone, but that run missed two bounds: 12,566 records, and twice the calm load of the busiest node. [Later work](mergers.md) met both. On 0.4.0
the worst fault has 12,088 records scanned against 12,000 while calm, and the busiest node works 241 ms against 154.
