# Roll-ups are typed rows, and changes patch them

**Problem.** A [saved window](rollups.md) was opaque pages. One meter's read decoded every meter, and one late record scanned and saved its whole window again.
The manual's recipe for registers, with a million meters on nodes of 700 MiB, took 130 s to read one meter. By then one day of 14 was saved, and `status` said nothing.

## How rows are keyed

Only the last option was built.

| option | |
|---|---|
| The group is the primary key, and a correction replaces its row | Keys can be NULL or `jsonb`, so they need an ordered encoding. A window would change row by row, and a deposed saver's row could overwrite a newer one. Reading one window would decode all that share its file |
| The highest restatement of each group's row counts | Two savers may write the same restatement from different snapshots. Their rows would mix under one head, and a change could then be added twice |
| **Rows have serial numbers, and a head names its runs of them** | Chosen. The table keeps its key, so the upgrade only adds columns. Rows are in the order of their keys, so the blocks' minima and maxima find a group |

Nothing is deleted. A patch takes in earlier ones of like size, and a window is written anew from its saved rows when patches reach half of it. Once that has doubled a window's room, batches come
[ever less often](following-changes.md#roll-ups). Erasure will have to delete replaced rows and old pages too.

## Which states are stored

A finished count, exact sum, minimum or maximum is its own mergeable state, and mostly a column of the view already. So those cost little or no room, and no accumulator's format became durable.
A sum of floating-point numbers is rounded when it is finished, and `DISTINCT` or an exact percentile is as large as the records. Such views read the touched groups again, as do `first`, `last` and sketches.
That is a seek if the group is the table's key, and otherwise a scan of the window. Groups that `HAVING` leaves out are not stored, or an alarm would keep every meter for years.

## Counting each change once

A result has all changes through one restatement, and perhaps later ones.

| option | |
|---|---|
| Always read the touched groups again | Needs no count at all, but one late reading scans a district's month |
| Store each partition's count of changes in the head | 640 counts for each window, and each shard or slice of it stands at other counts |
| **Store the last restatement that the states may count** | Chosen. Four bytes, found by a survey after the window is computed. Changes up to it are read again, and later ones are added |

A group that changes without rest would be read again for ever, since each read meets later changes. So the same pull gets those from the change logs, and they are subtracted. That fails if one of them equals
the group's extreme, and the window's touched groups are then read once more.

## Figures

Three nodes of 700 MiB shared four cores of a busy machine. These are single runs, with 14 daily windows of a million meters.

| | pages | rows |
|---|--:|--:|
| One meter's 14 days, median of 20 | 498 ms | 7 ms |
| The same just after saving, before the rows are flushed | 595 ms | 25 ms |
| CPU for one late record, above the idle nodes', in four tries | 35 to 421 ms | 39 to 74 ms |
| CPU to compute and save a sum and a maximum | 4.6 s | 8.5 s |
| Saving `last()` | No window in 50 s | Four windows in 4.3 s |

Saving costs more, since each row is now a record on three replicas. With 10,000 meters, a late record's cost was lost in the noise of about 20 ms. A test counts one row written and no record scanned.

A reader's condition on keys also becomes part of the filter when old windows are computed. One feeder of 1,000, over six hours of a five-minute window that slides by 10 s, took 0.63 to 0.99 s of CPU, and now 0.06 to 0.07 s.

## Wrong guesses

- The slow saving was blamed on the pages. It was as slow with rows. A day's records had one time and did not fit, so the pull was cut down to 100 ms, and the rest of the day was pulled in such steps.
  A pane with too many groups is now sliced by group at once, and a span grows again.
- The change logs were taken to hold all that the clock restates. A restatement that 0.4.0 left unfinished is in none, and its window stayed as it was. The clock now names the last such restatement.
- A saver could start before the upgrade had added the columns. It now waits, and a writer refuses a table without them.

## A former saver's head

A saver that was cut off had a head on its way. Its window's only record was deleted, and the successor, which found neither records nor a head, wrote nothing. Then the head arrived, and stayed.
This happened at 38 of 180 simulated moments. Pausing the saver never caused it. A patch could likewise bring back a deleted group.

| option | verdict |
|---|---|
| Void every window in a deletion's range | A sparse table with a short slide has millions |
| Void windows that have only rows, confirm leadership between rows and heads, and write a head for an empty patch | Built first, and deleted. It missed a failed window, which has no rows, and a node that saves in place of a merger with too little memory, which has no leadership to confirm |
| Fence by the term of the saver's shard | The stand-in has no term |
| **Fence by restatement.** A write names the last one that it includes, and a saver's read of heads first logs the one that it follows | Chosen. A stale head is either in that read or refused, whoever sent it. Partitions compare two numbers and need not know what a head is, which had been the objection. It costs one log entry for each batch |

A saver's read logs the number that its heads claim, which may be lower than the one that they include. Otherwise, saving new windows in the rests of a long batch would fence that batch off.
A stand-in and a merger may save side by side and fence each other. The loser's pause doubles each time, up to five minutes, so the other's batch can end.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Roll-ups

One merger of the table is each roll-up's **saver**. When a window closes, it reads the rows with their states, [writes them](../docs/internals/formats/window.md#saved-windows), and tells the table clock how far it has come.
After a restatement it patches the saved windows:

1. The leaders aggregate that restatement's rows from their change logs. This names the touched groups.
2. The saver seeks those groups' saved rows, adds the new records to their states, and subtracts the removed ones.
3. It reads a group's records again if the view has no such states, if `HAVING` had left the group out, if it may have lost an extreme or its last record, or if the window may count those changes already.
4. It writes the new rows, and then a head that names them.

A node's savers take turns of a second at this, in order. They rest three times as long as they work, unless an erasure waits for one of them. A `VACUUM` has turns of its own, whose first 0.2 s need no rest. A saver needs no turn while it waits for a scan.
While a saver pauses between batches, it takes step 1 every 10 s, since the change logs keep their rows for only a minute.

**A head says which changes its states may count, and only later ones are added.** So each change counts once, whichever saver goes on after a failure.
Records that are read again may include later changes. The same pull gets those from the change logs, and the saver takes them out again. If it cannot, the head says so.
A read cannot either. If a later change may then have moved a record between groups, the window is computed whole.

**A window whose records have expired gets no later change.** The leaders may still give those records, so the saver asks the clock for the cutoff after it has read and before it replaces heads. If that has passed one of their windows, the batch starts again.

A window is computed whole if the view keeps a top, if the window has failed or is new, or if no change log has the rows.
So is one that the mergers still hold, if most of its groups would be read again.

A reader that meets an outdated saved window, which no merger holds, takes steps 1 to 3 by itself, with the pending changes too. It writes nothing.
