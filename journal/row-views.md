# A view of rows is a view grouped by the primary key

**Problem.** The first view that a utility writes is a filter, and it was refused: every view needed a window and `GROUP BY`. None of Nexmark's 23 queries could stand as written.

## Where the rows are computed

| option | |
|---|---|
| A second engine that follows the change logs | Those last a minute, die in a restart, and keep only the times of a bulk load. It would need its own cursors, finals, erasure and retention |
| Let subscribers' nodes read the table, and bypass the mergers | The mergers make the row changes. Without them, whole windows are read again |
| Group by every column | A correction would then be one group leaving and another coming, and a topic could not be compacted by the record's key |
| Group by the primary key, with `last` of each other column | 6.2 s for a million records, and the set was suspended for its memory |
| **Group by the primary key, with `max` of each other column** | Chosen. By hand on 0.5.1, a million records took 0.75 s and 123 MB, or 0.04 s and 1.5 MB if a hundredth passed |

The first version changed only the default of `restate_within`, the sharing and the runners-up in `src/window`. Random views of thirteen column types equalled PostgreSQL at the first try, read and followed, and so did 120 seeds.

The stored mark is one field of the view's definition, which names the column of the event time. Telling such views by the shape of their plan was rejected, since one that was written by hand for 0.5.1 would have got another `restate_within`.

## Reads

`SELECT *` has `window_status`, as for any view, so the common read goes by windows. A query that uses no label is bound to the table instead, behind the barrier that plain views have.
With 2M records over a month, of which 200,000 pass and each has a window of its own:

| read | seconds |
|---|--:|
| A count, from the table | 0.02 |
| The same by windows | 0.5 to 0.9 |
| One meter by windows, or the latest three rows | 0.04 |
| A daily view on it | 1.1 to 1.4 |
| A subscriber's history of 73,000 windows | 7.4 |

With a retention, [scattered changes made a read take minutes](bugs/scattered-changes-of-saved-rows.md).

## Cost

The target was 100 ns a record for 100 views that each pass a thousandth, at the utility's load. **It is missed by 13 to 14 times.** The host was busy throughout, with a load of 40 to 100 on 32 cores, so these are processor seconds of single runs.

`bench grid --row-views 100` makes each view a `SELECT *` of ten columns, with a subscriber that takes revisions. Every row was checked. First at a third of the load, on three nodes and with one other view:

| 45 s of 10M meters | seconds | ns a record more |
|---|--:|--:|
| No views of rows | 12.9 | |
| Lowered, and nothing else | 92.6 | 3,600 |
| Each window is assembled alone, and strings are kept as codes | 41.9 | 1,310 |

The two changes were not timed apart. In the profile before them, moving and copying sliders took 42% of the samples, since each window went through the groups of all thirty open ones. The cells of `max(text)`, at 72 bytes each, were three quarters of that.

Then at the full load, on six nodes and beside the 600 views, in alternating runs of 45 s:

| | with | without | ns a record more | finals at p99 | acknowledgements at p99 |
|---|--:|--:|--:|--:|--:|
| As above, under `perf` | 164.1 | 45.5 | 1,790 | 1.1 s | 555 ms, against 75 |
| A tally uses no blocks while each group has one row | 134.1 | 40.4 | 1,410 | 1.8 s | 1,148 ms, against 62 |
| The same again | 128.9 | 42.7 | 1,300 | 0.8 s | 739 ms, against 83 |

No set was suspended. Why acknowledgements are so much slower was not found out; the nodes' memory doubles to 13 GB during the run, and zeroing it is a fifth of the samples.

It was looked at again with half the load on three nodes, which shared three cores with the load and with other work. In three runs of 36 s, acknowledgements took 480 to 520 ms at p99, against 48 ms in one without these views.
For the first 30 s, most seconds' p99 was 50 to 150 ms. The slow ones, of 600 to 900 ms, came at the first finals or at the end, when all open windows close at once.
No event loop ran for more than 36% of any second of the run that was watched for this. In the slow seconds they waited for a processor for up to 48% of the time, against 16% without the views, and none waited for the disk.
So the likely cause is that bursts of the views' work take the processors from the loops. Running revisions at a lower priority of the system was not tried, and neither was a quiet host.

One view that passes everything delivered 206,000 rows a second, as provisional and again as final, with finals within 0.9 s. The three nodes and the load shared three cores. 3% of the rows came only in their final, since a set with millions of groups revises only its newest windows.

**What stands in the way.** The target leaves 1 µs for each row that passes. The estimate behind it, 1.2 µs, counted each row once.

- A window is revised whole. Stragglers reach each of thirty open windows in most seconds, so each was assembled, sent, decoded and compared about twelve times. Subscribers' nodes received 2 GB, against 0.07 GB without these views. Revisions that carry only the changed groups would end that.
- A revision every second needs a tail, so the leaders scan every record twice: 143M against 66M. They decode and sort all ten columns of all records, of which a tenth pass. Scans were 31% of the samples. Decoding a column only for the rows that some set wants would end most of it.
- Each set handles about 16 rows of a page at a time, and has its own pulls, copies and messages each second.

For the last, the views could share a set by classes ([the patch](patches/shared-row-sets.patch)). That took 29.0 s against 36.2 s. But it sent 17,000 revisions against 42,000, because a larger set revises fewer windows, and one view that passes too much would have the others suspended with it. It was rejected.
A default `revise_every` of 5 s would need no tails. It was not tried, since it only delays the rows.

## Nexmark

A bid has no id, so its primary key is taken to be its auction, bidder and time. The queries are in PostgreSQL's dialect, and `tests/sql/streams/nexmark.sql` runs those of the first three rows.

| queries | now |
|---|---|
| q0, q1, q10, q13, q14 | **Stand as written.** q13's side input is a dimension, joined at the event time where Flink takes the processing time. q14's own function is `regexp_count`. q10's files are a publication's job |
| q2, q21, q22 | Stand once they show the whole primary key |
| q3, q20 | Stand if persons or auctions are a dimension, and q3 shows its auction's time. A row then joins only one that is no later than itself |
| q5, q7, q15 to q17 | As before, they need rewriting: as a top of each window, or with `TUMBLE` for the day |
| q4, q6, q9 | Lack a join of two streams until each auction expires, and then an aggregate or a top over all time. q6 also needs a frame of ten rows |
| q8 | Lacks a join of two streams' windows |
| q11 | Lacks sessions |
| q12 | Lacks processing time |
| q18, q19 | Lack a latest row or a top over all time. They work as plain views |

The rows from q5 on were not run again. Sessions were rejected because one late record moved all 168 hourly cuts of a week in a model. A standing latest row needs unbounded history to undo a deletion, and two streams have two watermarks where a cursor follows one.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Views of rows

A view without `GROUP BY` is stored as one that is grouped by its window and the table's primary key, with the maximum of each other column or attribute that it uses (`query/bind/row_views`). Each group has one record, so that is the record's value.
`ViewDef::time_column` marks such a view, and only these things go by it:

| what | how it differs |
|---|---|
| States | It has no runners-up. Strings are kept as codes in a dictionary (`expr/states/carried_strings`) |
| Assembling | Each group is in one window, so a window is cut out of the panes and added up alone (`panes/one_window`) |
| Reads | A condition on the event time limits the windows. A query that uses no label of a window is bound to the table, behind a barrier, unless the view is a roll-up, is stacked, or has `PREVIOUS` or windows of its own under a retention. It leaves out the windows that retention has cut |
| Reads of a roll-up | Short windows that are outdated are not patched. They are computed from their records, with the gaps between them for as long as that takes little longer |
| Views on it | They may go by the event time, since a record lies in the windows around its own |
