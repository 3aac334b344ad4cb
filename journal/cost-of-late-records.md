# What steady late records cost subscribers of whole windows

**Problem.** Restatements were sent in order, so a window that waited for its 30 s held back every other change, and the median delay was 20 s. And `grid` with 2% of its records up to an hour late
cost 2.4 times a punctual run, against an aim of 1.5. The first is mended. The second is not.

## Waiting windows

A changed window that is not due now waits in a set of its own, and others overtake it. The cursor names only the restatements that the subscriber has whole, so one that resumes still gets those that waited.

These runs had 100,000 meters and 600 views at 30 times the speed, for 60 s. Each of the two new designs ran beside a run of the old, on a busy machine.

| | CPU-seconds | reads of history | messages made |
|---|--:|--:|--:|
| No late records | 54 | 0 | 94,000 |
| In order | 105 and 112 | 1,800 | 233,000 |
| Overtaking, with a round for each restatement | 173 | 38,613 | 315,000 |
| **Overtaking, with a round every 7.5 s while windows wait** | 124 | 8,976 | 271,000 |

The windows of one round come due together. So frequent rounds split the hour into many short runs, each with a read of its own. The prompter delivery costs 17% more here.

## The profile

With 30,000 meters at 100 times the speed, which covers the whole hour, late records cost 233 CPU-seconds against 77. That run was under the profiler, and had a round for each restatement.

The guess had been that subscribers' nodes compute old windows from the table. They did not: the mergers held the whole hour, and no more records were scanned than without late ones.

| share of the samples | |
|--:|---|
| 34% | The event loops. `emit=all` sends each changed window whole, which made three times as many messages |
| 12% | Packing delta panes and joining them. With so few meters, a pane has only a few late records |
| 10% | Mergers assembling changed windows. Two thirds of that is sliding, which each view does for itself |

No single item would bring the ratio near 1.5. Views that share a set could share the sliding, and one pull's deltas could travel as one batch. Neither was built.
The messages grow with the views and not with the fleet, so a fleet of real size may have another ratio. That was not measured.
