# Planning and carrying thousands of views

All new figures are single runs of three nodes on four cores that compilers were using too, before the scan by buckets. Pairs ran side by side. Elapsed times are mostly the host's.

## Two regressions of 0.4.0

`grid` cost twice what it had in 0.3.0, and `mixed` almost half as much again. These are ns a record at 6M meters, from the study that found the causes:

| change | on | before | after | price |
|---|---|--:|--:|---|
| Views of any length share | `grid` | 246, 267 | 153, 145 | [load-4](bugs/load-4-long-view-among-short.md) returns in part |
| And across leaps in length, as in 0.3.0 | `grid` | 230, 230 | 137, 136 | It returns whole |
| Each view by itself may join longer ones that cover it | `grid` | 190, 178 | 155, 134 | None found |
| No state for the spelling of `floor(x / 5)` | `mixed` | 2,811, 2,869 | 1,995, 1,932 | None found |

Now all lengths share, until the first shard's merger finds that a set's newest pane, times the panes of its longest window, is a quarter of what a set may have. Its family then parts by the third row's rule, for good.
The old set serves until the new ones have caught up. Any key whose scale is fixed keeps no spelling. Together, at 1M meters, these took `grid` from 656 to 478 and `mixed` from 5,639 to 4,612.

## Creating a view

6,000 views took five minutes on 36 machines, since each cost every node all the others.

| visited every view | now |
|---|---|
| Copies of the catalog's map, and searches by id | A map of shared chunks, which also gives the difference between two states |
| Limits, fences, tombstones, the clock's longest window, and compiled views | They follow that difference |
| Planning, which took 1 to 14 s from scratch | A new view is planned with at most nine sets of its family, none of over 1,024 views |
| The layout, which was sent, parsed and logged whole every 200 ms | Replicas get the sets that changed. It is logged at 64 KiB a second, and a new merger goes on from what it had adopted |

The catalog left the profile. 6,000 `mixed` views then took 50 s, where the aim is 30. **The last is not yet as cheap as the first:** the nodes together used 10 ms for each view around the 600th, and 21 around the 3,700th.
That includes the running of the views made so far, and of the idle table, at 1.1 to 1.5 cores. Binding the views of a replaced set leads what is left of creation itself.

## Reading history

A merged file is sorted by key, so one old minute costs its whole two hours. A new view pulled a minute at a time, and took more only below 16M records of the whole table, which the utility has in 11 s.
So it read each file about 80 times: 83 s and 59 GB for a day of one partition, against 3.0 s and 1.4 GB.

Stretches now have lengths that divide the files' buckets, and are limited by the size of the reply. Asking the leaders where their files end was considered, and would add a round for what the buckets already say.
In a test of the cutting alone, a week by the hour takes 84 pulls for 84 files. It was not timed on stored data. Panes of 10 s and 300 KB still take four pulls a file; only a leader that kept its panes could do better.

## The event loop

With `mixed --hot-keys`, 1M meters and 4,000 subscribers, the loops spent 16% on sending to clients and 25% in the code of views and subscribers. The largest item of that, a sixth, was copying each set's tree of change positions,
which is now flat. Submitting a job for each set did not stand out, so one job for all of a table's sets was not built.

Subscribers now go a few dozen to a turn. With 4,500 of them, acknowledgements' p99 was lower in 9 of 11 periods of 5 s, by a fifth at the median, and finals took 208 ms for 393. That is within this host's noise, and the loops' time did not fall.
Their writes are still made on the loop.
