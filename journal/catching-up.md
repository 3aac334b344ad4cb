# Work that falls behind makes no more

## The problem

Twelve nodes of 750 MiB shared three cores, under `bench mixed --hot-keys` with 1,200 views and 210,000 records a second. They used one core, and scanned each record once. For 35 s, eight of them were confined to one core.
From then on they used all three, and scanned each record nine times. A trace of every scan showed these loops.

| loop | now |
|---|---|
| A lagging shard asked for panes from before those that the leader had. The leader read all open records anew for it. The next seal of a shard that was ahead threw the early ones away, and so on | An answer is made of pieces. Only the time before the kept panes is read, and nothing is given up for it |
| A seal needs all its sets idle at once. Other shards' refreshes followed each other without a gap, and each made the seal's snapshot too old. One leader sealed nothing for 30 s | No other update begins on panes that a seal waits for |
| While a slow seal read one stretch, the stretch before it was trimmed, so it began again | A pull keeps its panes until it has answered |
| Sealed panes went after 15 s unless their entry was being filled, so each slow shard had them read again | They wait for every shard for up to three minutes, while memory is not short |
| Lagging mergers refreshed out of step, and each refresh was a scan for all sets | A set that lags by over 20 s refreshes only for a reader or an erasure |
| A node that was short of memory dropped the finals that waited for a slow shard, and then recomputed each from the table | It keeps them while they take under an eighth of the views' memory |
| Catching up looked like load, so more leaders moved: 13 in the 75 s after the fault | Nodes of a table with views shed no more for three minutes after a move |

**A wrong guess** was that moves were the cause, and that open panes must be kept by partition and handed over. That would multiply the cells of every scan, and would have left the first five loops.
Another was that the first fix would do. It did at 150,000 records a second, and at 210,000 finals then stood still for the second and third reasons.

## Figures

In simulated time, twelve nodes lose processors and leaders for 40 s. Before, finals were 74 s behind 150 s later, and each record was still scanned about three times. With the first fix alone they were on time after 90 s, and with the third and fourth after 70 s.
Holding back the refreshes made no difference there.

The real runs are one each, on a host with 50 to 70 runnable processes for 32 cores, so only their counts say much.

| fixes, from the top | records scanned, of 29M | finals behind, 75 s after the fault |
|---|--:|--:|
| None, on a quieter host | 228M | 0 to 3 s |
| The first | 304M | 83 s |
| The first, third and fourth | 345M | 68 s |
| Also the last two | 249M and 79M | 72 and 68 s |
| Also the second | 165M | 68 s |
| All | 57M | 1 to 18 s |
| All, on later code | 163M, of which 7M in the last 20 s | None, from 20 s after the fault |

## What is left

- A move still has both leaders read their open records once more, and spread leaders cost more than gathered ones for as long as they stay spread. In the last run the nodes ended on 2.5 cores, and so had not gone back to their one.
- A node that is short of memory for views still keeps sealed panes only briefly, and a merger that cannot hold its open panes pulls them whole again.

## On the code of the release

Twelve nodes shared three cores under 1,200 varied views, and the eight busiest had one core for 35 s. At the end of three runs, finals were 20, 24 and 80 s behind. The 24 s were on a busy machine.
In the run of 80 s they were still falling behind, while the nodes scanned their records again and again. One run of 0.5.0 ended 90 s behind.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Limits

A final takes as long as its rows do, so one with millions can miss its 5 s. So can the last of very many windows that close together.

A held watermark costs the open panes' memory at the mergers, and its finals come from those when it is released. A set that is more than 20 s of
event time behind pauses its revisions. It leaps over more than 10 minutes only if no subscriber waits for the windows between.

A subscription that is part of the way through a paged window ends with `57P03` if the rest cannot be had for 8 s. Resume it from its last cursor.

History of views that use `window_start` or `window_end` in their filter, keys or arguments is read in bulk if a record is in at most 64 windows and they are neither in a time zone nor in months. Otherwise each window is a scan.
