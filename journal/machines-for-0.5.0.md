# 0.5.0 on separate machines

## The questions

Eighty nodes run on one host, but they share 32 cores, one disk and one memory bus there. That leaves four questions.

1. Do 80 machines of two cores carry a telemetry host: `mixed --hot-keys`, 200M meters, 12M records a second, 6,000 views and 10,000 subscribers,
   with every final within 5 s, through the loss of a machine and of a zone? The load alone needs more than one host's cores.
2. What does the utility's load cost on those machines, beside 0.4.0?
3. Does work leave a machine that has a quarter of its speed, and does the peak survive it? On one host the disk sets the peak first.
4. How long does a failover take at 60% of their peak, and do finals still fall minutes behind far past it, as they did before writes were paced?

The first two and the last need 80 machines, because the targets and the old failures are of that size. The third needs about a dozen.

## The answers

Each figure is from one run on 80 machines of two cores, as the first of ten load machines saw it. [The manual](../docs/guide/scale.md) has the second question, and the peak.
The third question and the failover were not run, and no run had a fault.

**The first answer is no.** Writes kept their 12M a second, but finals did not keep up in any of five runs. None was checked.

| views | code | finals |
|---|---|---|
| 6,000 | 91977e27 | None in 95 s. Two nodes crashed in `Filler::take_panes`, which is mended. A merger's loop was full of passes over all pane sets |
| 1,200 | With those passes spaced out | None in 100 s, and 49 s late in another run. Each record was scanned 8.5 times |
| 1,200 | The same, with `partitions = 160` | 40 s late after 75 s |
| 1,200 | With fewer repeated scans too | 5 s late at first, and 98 s after 160 s |

A trace of every scan showed a loop. A busy leader sheds partitions. Both it and the new leader then read all their open records again, which makes them busy in turn.
Sets that are suspended meanwhile read theirs again when they resume. In the last run, scans for few sets at the lowest priority read 23 billion records, where 1.9 billion had come.
Most were for one set, so they were probably subscribers' recomputations.

| change | result |
|---|---|
| Passes over all sets rest by their number; restatements are taken in together; a merger leaves a busy node last | Kept. Those passes left the top of the profile, but at a fifth of the views. Not measured apart |
| A queued refresh keeps its age; entries that know all records are preferred; scans rest; sets resume together | Kept. First readings for few sets fell from 1,259M to 100M records, with the next three in as well |
| Refusing the refresh of a merger that lags | Dropped. Such readings still came |
| Counting revisions in a node's load | Dropped. Leaders went on moving to the end of the run |
| Trying suspended sets again after one minute, not five | Dropped. Nothing showed a gain |

**A wrong guess** was that gathered leaders were the cause. Spread ones moved too, 107 times.

Next, keep a leader's open panes by partition and hand them over with the leadership, so that a move reads nothing. Until then the balancer should not count such readings as load.
