# The previous record is an attribute with a reach

**Problem.** Energy is the difference between two readings of a register, and an alarm should rise once. Both need a key's previous record, and a view could not see it. `lag` has no bound, so a late record could change any later window and an expired one could never go.

`PREVIOUS(table, time, within => ...)` has a bound, the **reach**. A record that comes or goes then alters two pairs at most: its own and its successor's.

## Where the predecessor comes from

| option | verdict |
|---|---|
| The table as a colocated dimension of itself | Its index has 23 bytes a row, or 124 GB for an hour at the utility's load. Its search also delays writes, and followers would decode rows |
| Storing the predecessor with each record | A late record would rewrite its successor, in a table that may have no such view |
| `lag` over each window and the reach before it | 220 ns a record, for each time that it is read. Staggered quarter-hourly readings would be read 90 times. Queries do this, since they read once |
| Seeking each record's predecessor | 0.1 ms a key in one file |
| **Linking a stretch of sealed time to each series' last record, which a cache keeps** | Chosen. The cache is never saved or sent, and a scan without it reads back, so it cannot make an answer differ |

These sets have no slices. A straggler changes a successor in another slice, which stands at another place in the log. So they are read once, at the seal, and revisions cover only sealed time.

## Changes

| option | verdict |
|---|---|
| Marking the changed time and its reach as stale | Exact, but a trickle would have every pane read again in every round |
| Finding the neighbours when a record is written | Delays every late write, for views that may not exist |
| **Finding them when a merger pulls, and undoing the logged changes between them** | Chosen. It takes one snapshot and the change log, so any leader can do it |

A merger's delta is net. A saver's names every pair that came and went, since a saved window may have been computed in between.

Changed series are scattered, so the search soon touches every block of the changed time. It then costs about 10 ns for each stored record of the time that the merger holds, however many have changed. So a busy table has such a round only every 5 s, and only for subscribers of changes. Otherwise it waits for the seal.
A change before the merger's time matters only if no unchanged record of its series lies between them. Looking for such a record first, in the few files just before that time, took the cost of all views in `hub` from 1,721 to 1,384 ns a record.
A sorted block gives up the wanted series by halving, in place of a hash of every row. Reading single cells, as the search for corrections does, was not tried.

## The reach

It is added in `changed_windows`, in the sizes that the table clock is told, and in `ViewDef::whole_from`. One place still took a change's own times: the saver's survey of what a window may already count. The simulation found that in 4 of 400 seeds, and it is now a planted bug, which 2 of the first 125 seeds catch.

## Costs

`bench --previous-view` adds a sum by feeder over a minute, every 10 s, within an hour. The checker computes it from the generator. These are single runs on a busy host, in ns a record.

| load | | without | with |
|---|---|--:|--:|
| `grid`, 30M meters, 600 views, six nodes with 6 GiB each, 55 s | All work | 680 | 823 |
| | Views' work | 73 | 238 |
| | The latest final | 136 ms | 576 ms |
| `hub`, 2M meters, 300 s of history, three nodes, 2% late and 1% corrected, 50 s | Views' work, if the view is followed for its finals | 731 | 1,384 |
| | And for its changes, so that the merger holds all the history | 621 | 1,515 to 1,725 |

In `grid` no record was read back, and the last records took 2.1 GB, or 70 bytes a meter. That run had only three readings of each meter.
**Under the trickle the view costs 650 to 1,100 ns a record, which is far above the 250 that it meets without one.** In those runs the leaders also scanned 4 to 10 times the stored records that were sent, where they scan 1.6 times without the view.
One run was watched, and a third of that came in its first seconds. The cause was not found. `hub` was not run with 30M meters.

## Not done

- Two different `within` in one view, and a second step back. Both are refused.
- A view of rows has windows of a second, so it pays for a round of changes with each seal.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The previous record

A column of `PREVIOUS` is an attribute too, but a function of the record *and of the table*, as far back as the view's **reach**. A **series** is a value of the primary key less the time, and lies in one partition.
A record and its predecessor are a **pair**. The scan of a set with a reach gets pairs in place of records, as wide rows, so nothing above it has a rule for them.

| what | how |
|---|---|
| Sealed time | It is read whole, once the seal has passed it, and so has no slices or stragglers. `scan_pairs` takes it in chunks that fit in memory, and links each record to its series' last |
| A series' last record | `LastRecordCache` keeps those from one scan to the next, and brings them up to date from the change log. It is never saved or sent. Without it, a scan reads back in stretches that double, until every series has one or the reach is used up |
| Unsealed time | Only a reader asks for it, and gets it whole |
| A delta | `PairChanges` finds each changed record's two unchanged neighbours in the snapshot, and undoes the logged changes between them. That gives the pairs that came and went. It reads a file only for the series whose neighbour may still be there, and skips a change if an unchanged record lies between it and the wanted time |
| Marked time | It is read again, with the reach that follows it. A window that has such time is computed at one moment |
| Changed windows | `changed_windows` extends each change forward by the reach |
| Retention | A view's cutoff is the table's plus the reach (`ViewDef::whole_from`), and each hold that it takes begins a reach earlier |

A merger's delta leaves out a pair that came and went. A saver's keeps it, because a saved window may have been computed in between.
