# Views that outlive their records

A daily view went from 21 days to 7 when its table did. The way round, a scheduled `INSERT ... SELECT` into a second table, kept 24 where the view said 124
after a restatement, since the corrected row was a `conflict`. So finals had to become stored data, which until then they never were.

## Where the windows are kept

| option | |
|---|---|
| Make the mergers' cached panes durable | They are a cache on purpose: no consensus, and they change with the shards and the pane sets. Repair, moves and backups would all be new |
| Log finals in the shards' groups | Those hold one small note. Five years of rows would need a second storage engine under them |
| A stream table with a record for each row | Keys can be NULL or `jsonb`, which a primary key cannot be. A restatement would need a tombstone for each group that left, and a window would be whole only once counted |
| **A hidden stream table with a record for each window, and pages for large ones** | Chosen. Replication, repair, moves, scrubbing, retention and the backup's files are those of any table |

A window is replaced whole by a head of a higher revision, so a group that left needs no tombstone. The head is written after its pages, so a writer that dies
leaves nothing that a reader sees. The first idea was to let a second writer repeat the same pages, as duplicates. But page edges depend on whether the rows came from
mergers or from a scan, so pages carry a random number that their head names, and the identity rule lets the first head win.

The price is that a filter cannot skip inside a window: one meter's five years read every meter's. [Typed rows](rollups-as-rows.md) have since replaced the pages.

## When they are saved

Saving a window just before its records expire would need almost no restatements. But by then the mergers have let its panes go, so each roll-up would scan the
table once more. Saved as it becomes final, a window costs one read from the mergers. It also spares later readers the scan.

## What holds retention

The table's clock already decides what expires, and is replicated, so it holds each roll-up's progress: one restatement number and one time. Nothing else is remembered,
and a new merger starts from there.

A window that retention has cut into cannot be computed again, yet the rest of it could still be restated.

| option | |
|---|---|
| Freeze the window | A monthly total over 7 days of records would freeze 20 s after the month's end, just when its late records come |
| Save aggregate states, and add the restated records | Exact, but states are larger than results, `HAVING` and a top N would have to keep every group, and each record would have to be added exactly once |
| **Keep a window's records until the last of them is due** | Chosen. The table keeps one window more, and then no record that it takes can miss a roll-up |

The cutoff also stands still from a restatement's issue until its windows are saved. After the table's retention is lengthened, it takes records back to the
newest that it deleted, but [not for a saved window](bugs/ops-K11-saved-window-lacks-a-record.md) that this has cut into.

## Mistakes

- After an accepted loss a saved window may have no records left, so no reader comes across it. Voiding it with an empty head of the loss's revision made the true
  result, when the window closed again, a `conflict`. Revisions are therefore odd for results and even for voids.
- The clock's progress was taken on trust, but `recover --accept-loss` can take saved windows while their records survive: a test lost all 30. It now announces a loss of everything to the
  records' table, and the new number outranks any head whose pages are gone.
- Leaders call a record `expired` by the time alone. Taking that for "no need to save" would have lost windows under a leap of the clock, which only the table's clock doubts.
- A window that fails for want of memory is not saved as `failed`: its records would go, and the failure would become permanent.
- Restoring all saved windows would have let revision 7 of the old cluster outrank restatement 1 of the new. Only windows whose records are gone are restored.

## Cost

A cluster without roll-ups has one task a node, which sleeps until the catalog changes, and a few more bytes in each of the clock's messages.

CPU-seconds of three nodes on a busy machine, one run each:

| view | summing all windows, from records | saving them | summing them, saved | one window, from records and saved |
|---|--:|--:|--:|--:|
| 5 windows of 2,000,000 groups | 7.2 | 5.4 | 0.30 | 0.39 and 0.07 |
| 500,000 windows of 5 groups | 2.2 | 4.6 | 2.9 | 0.01 and under 0.01 |

Saving history is mostly its scan. A tiny window costs 6 µs to read, which is more than its five records did; those windows took 13 bytes each on disk, with very regular values.
