# One queue of reads on each leader

**Problem.** Each view recomputed by itself the old or changed windows that its mergers did not hold. After a late batch, 600 views read the table 87 times over (late-4), and did so while history was still being loaded (late-3).
Suspended views did the same, so a cluster that was short of memory or processors made itself slower still. On 80 machines, single sets had read 23 billion records.

| option | verdict |
|---|---|
| Batch on the node that asks | Not built. It knows exactly who is about to ask, but 80 nodes with 15 views each would still scan 80 times |
| Have each view ask for all that changed in one pull | Not built. A day of one-minute panes for a thousand groups is about 17 MB for each view |
| Join only the pulls that are waiting on a leader | Not enough. Views pull different spans, and come back at different times. It is what queries get |
| Let leaders answer short, up to their own slice's end | Not built. Each leader would choose another end |
| **Readers stop at round times, and leaders go through time in steps, waiting for those who shared the last** | Chosen. [How it works](../docs/internals/views.md#reading-old-windows) |

## Figures

`bench/old_windows.py` has three nodes, `grid`'s 600 views with subscribers, and an hour of 60,000 meters: 10.8M records, and then a late batch of 0.5M all over that hour.
The host was busy, some runs shared their cores with each other, and each figure is of one run. So trust the counts. Both releases' subscribers ended with the same 7,129 windows that were compared.

| the late batch | records scanned | CPU-seconds |
|---|--:|--:|
| 0.5.1 | 980M | 204 |
| The queue | 26.4M | 44 |
| And subscribers give up their turn before the survey, which is cheaper, and convoys rest | 26.6M | 30 |
| **And subscribers wait for the rest of a batch** | **11.3M** | **19** |

11.3M is one scan. The third row also has the faster scans and panes of that day.

| loading that history under the views | 0.5.1 | now |
|---|--:|--:|
| Records scanned until the nodes are quiet | 724M | 24.3M |
| CPU-seconds, of which the load alone takes 4 to 5 | 176 | 25 and 27 |
| Rate against a table without views, with 18M records and all nodes on one core | 59% | 88% and 81% |

That load lasts 10 s, so the wait for the rest of a batch covers much of it. A load of 36M records by meter, before that wait and the rests, scanned 72M, and kept 94% of a rate that its client limited. No load of minutes was measured with the nodes as the limit.
The rests were not measured by themselves.

## What went wrong on the way

- Views joined the queue at 35 a second. Each held one of its node's two turns through a survey, and a survey decoded the times of all stray records in memory, on the event loop. So did the surveys that want only the marks. Those now skip it.
- A late batch was still read twice. Its first record is restated at once, and the rest two seconds later, after which the windows waited out their 30 s. A load in time order still has that for the views that start on its first, short restatement.
- Small windows are aggregated with their end as a key, which shares little of a scan. That is now done only below 4,096 records a window, and all its layers are one pull.

## Savers

Savers polled for their turn every half second. They now queue for turns of a second. `VACUUM` with 150 roll-ups went only from 8.6 to 9.7 s down to 7.5 to 7.9 s, so polling was not its main cost. Working on 64 roll-ups at once instead of 16 gave 5.4 to 6.5 s, and was not kept. It still grows with the roll-ups.

## What stands in the way

- A stacked view's source is read by a new reader for each pull, which joins no convoy. One node still computes each view on a view.
- A new view's first final is one scan of its window, as in 0.5.1: 28.8M records took 1.0 s on four cores. Five minutes of 30M meters are sixteen times that. That size was not run.
- Each view has its own pane set in a shared scan. In one profile, packing and unpacking their panes took three fifths as long as the scan.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Reading old windows

Windows that no merger holds are **recomputed** by whoever wants them: a subscriber's node, a saver or a query. It pulls a stretch of time from the leaders, assembles its windows, and pulls the next.
Different nodes want different views, so each leader has one queue for a table's pulls (`source/read_queue`).

1. Readers end their pulls at round times, from ten milliseconds to days apart. Each takes as long a stride as its memory allows.
2. The leader goes through time in **steps**. A step is one scan for all the pulls that cover its slice, and ends where the first of them does. A longer pull is put together from several.
3. Readers that have shared a step are a **convoy**. The next step waits for them to come back, and for readers just behind to catch up.

A pull waits at most a sixtieth of its windows' age, between 0.1 and 10 s. So the finals of suspended views share a scan without being held up, and 600 views read a day's changes about once.

| exception | what happens |
|---|---|
| A query reads | It waits for nobody, and shares a scan only with other queries that are waiting anyway. So does the source of a stacked view |
| A view names values of the table's first key, is slow, or is read in slices or at a pinned moment | It is scanned alone |
| A step has too little memory for all its sets | Those that it gave up are read again, a quarter as many at a time |
| The partitions or the dimensions differ between a pull's steps | That pull is read again alone |
| A node's readers have more than a quarter of its memory for views | Those above their share take shorter strides, or wait until others are done (`read/readers`) |
| Restatements keep coming, as in a load of history | A convoy rests twice as long as it scans |
| Records were added all over ten minutes or more, after 15 s without that | Subscribers wait up to 7 s for the rest of that batch |

All the changed windows of a restatement are one read. It scans no records between them. From saved windows and other views it reads across short gaps, for as long as that takes little longer.

Each node tells the first shard's merger what its recomputations cost, and how far its subscribers are if they wait for them. That is how `millrace.views` knows of views without panes.
