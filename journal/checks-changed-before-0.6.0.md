# A second reading of the checks that changed before 0.6.0

Someone who wrote none of these changes read each against the check that it replaced. None hides a wrong answer. Two had lost cover, which tests now give again, and two in the simulation ask a little less for a sound reason.

## With lost pages, policies and the cutoff

| check | weaker? | why |
|---|---|---|
| The simulation no longer excuses lost pages, and a subscription may end between pages only after a fault | No, stricter | Both excuses used to need no fault |
| A third of the simulation's subscriptions have a policy that hides nothing | No | They are judged as the others are. Only unit and cluster tests have hidden rows |
| `test_resuming_tells_nothing_of_changes_to_hidden_rows` and `test_both_kinds_of_read_agree_where_retention_has_stopped` | No, stricter | They were expected to fail, and now name each message and row. Each missed a bug, [one](bugs/policies-announced-day-tells-of-hidden-changes.md) and [the other](bugs/rows-4-cutoff-that-moves-under-a-read.md) |
| `EXPLAIN` in `rows.sql` also scans `ts` | No | It is what runs. Four queries on 4 million rows took no more processor time than before |
| `restate-at-every-round.patch` | No | Only its context moved |
| `test_the_empty_windows_within_reach_of_a_change_are_not_sent` | **It was.** Its subscriber gets no empty window now, so nothing made sure that those are rendered on the event loop | `test_empty_restated_windows_wait_for_no_worker` does again, with the same limit, on a view with `GROUP BY`. It fails with 2,001 renderings if they go to workers |

## In the simulation (a52d10f2)

| check | weaker? | why |
|---|---|---|
| [A read owes fewer windows once a long write has begun](bugs/sim-29-check-of-a-window-that-a-write-holds-open.md) | A little, and rightly | Stated progress is not the watermark while a write holds that. The read still owes every record's first window, as promise 5 says, and all up to a watermark that a subscriber was told. The allowance lasts for the rest of the seed, which is longer than it needs |
| [The query that recomputes a view may give `53200`](bugs/sim-30-recomputation-on-a-tiny-node.md) | A little, and rightly | Only with `PREVIOUS` on nodes of 8 MiB, which nobody can start. A wrong row still fails, and the model still judges the view |

## In the fault run

| check | weaker? | why |
|---|---|---|
| Only the oldest change that a lake lacks is timed (464706a3) | No | The oldest has the longest delay |
| An erasure may take its key from a lake's expired periods (b6e54aba) | No | The check was new with that allowance. It covers only that key, before that time, once the erasure has begun. Tests show that another key or time fails, and the record may not come back |
| The tenant's 60 s run from its own start (16326ccd) | No | Nobody can hear of a change before subscribing. Other followers are timed as before, and a test pins the edge |
| The clerk leaves alone the hour that `PREVIOUS` reaches back from into the cut (16326ccd) | **It was.** The model was wrong, but nothing checked that hour's outcomes afterwards | `test_a_published_window_that_has_lost_predecessors_takes_no_record` checks the edge, with and without a publication. Under faults that hour is still read and erased, but gets no late record or correction |

## "A window can have part of a running erasure" (0b42ae4a)

That sentence weakens no promise of 0.5.1. Those were that no read shows the records once `erase` has returned, and that a query is no snapshot. Both stand as they were.

0.5.1 also behaves so. A meter with a record in each hour was erased while a cursor read a view of three-hour windows. On 0.5.1 and on this release alike, its counts went 3, 3, 2, 1 in the middle of its history.

It holds for any change of several records, so the manual now says that. A large window by a fixed key shows it too, if [its pages are lost](bugs/pages-1-lost-pages-failed-a-read.md): one read had 869 of the 1,000 rows of an `UPDATE` that was made while it ran, under the status `final`. No row came twice, and none was missing.

## Two later changes

Another reader, who wrote neither, compared these with the manual of 0.5.1.

| check | weaker? | why |
|---|---|---|
| [The simulation times progress from the end of an overtaken write on a deaf node](bugs/sim-35-final-late-behind-a-write.md) (9d3c385b) | A little, and rightly | Promise 3 runs the 5 s from the watermark's passing, and the watermark waits for a feed's request that another sender has overtaken. The allowance is given only when the write has ended, which takes about 5 s at most, so a hold that never ends still fails. It also delays the 60 s of a publication by that much. Sparing only progress beyond the feed's own would be too strict, since a clock's new leader holds the watermark wherever it is for such a write |
| The fault run excuses a backup that fails because one of the grid's tables "has been altered" (e3b4b4df) | **It was too wide** | The manual of 0.5.1 says that a backup starts over if a table gains a column meanwhile, and fails the third time. The excuse needed no new column, so it also covered the clerk's own backups, during which the grid never changes. Now the clerk records each `ADD COLUMN`, and only one of that table that overlaps the backup excuses it. Tests show that another table or time fails |

## The last two changes

A reader who wrote neither compared these with the promises and the manual, by reading alone. Neither can hide a wrong answer, but the second excuses more than it must.

| check | weaker? | why |
|---|---|---|
| [With late records, a test reads on until a restatement has all rows](bugs/test-took-a-restatement-for-the-last.md) (960069cb) | A little, and rightly | Promise 3 gives a subscriber 60 s to hear of a late record, and makes no exception for one that subscribes after the acknowledgement. Further rows must come as `restated`, the count must be exact, and timely records must still all be in the first message. What follows the power failure is checked as before. The wait is bounded by 200 messages and not by 60 s, which the fault run and the simulation time |
| [The simulation lets a lake refuse a dropped column's name](bugs/sim-38-dropped-name-beside-a-lake.md) (795c3a58) | **It is a little too wide** | The manual promises that `2BP01`, and the excuse needs that code, a lake, and a `DROP COLUMN IF EXISTS` of the same name. But a drop counts even if the column was never added, so a wrong refusal after one that did nothing would pass. It should count only if an `ADD COLUMN` of that name was sent before its answer. That has not been changed. Nor does the simulation require the refusal, which `test_no_column_takes_a_name_that_earlier_files_keep` does |

## A write that waits for the watermark's turn (eb0d3a22)

Sound. The clock had told that write to wait, so it had not begun. The simulation now waits until it is admitted, and then makes the same assertion.

## The 5 s of a view on a view of rows, with pages of a few rows

Seed 2320 had pages of one row, and a burst gave three windows 177, 326 and 336 records, where others had about 30. Each record took a round trip, so those finals took 1.1 s, 3 s and over 5 s. The first came before any fault.
The simulation already left views of rows untimed in seeds with such pages. It now leaves the views on them untimed there too, so **this check is weaker.** Their answers are judged as before, and seeds without pages time them.
A second reader found it justified, but noted that a deaf node added about 0.8 s, without which the seed might have passed.
