# The audit row is saved before the change

## The problem

A change waited for its row only after it was made, so nothing could be refused. With the log's folders moved away, a user became a superuser, the node was killed, and no row was left.

## The options

Only the last was built, and its delay was not measured.

| option | against |
|---|---|
| Withhold the acknowledgement | The change is still made without a row |
| Put the row into the catalog's entry | It covers no `UPDATE`, and needs a new format |
| Save the row first, but let `DROP` and `REVOKE` pass without | Those are the rows that matter most |
| Save the row first, always | One more round of syncs, and the log can stop changes |

## Keeping the log out of the way

[The first design](audit-log.md) feared three cases.

- **Full disks.** Administrators' rows may use the last 32 MiB. A change waits only for its own sections, and a refused section no longer holds up the others.
  At first a change was refused if its row found no room. A model tester showed that nobody could then drop a table, shorten a retention or revoke a token, all of which 0.5.0 allows.
  So such a change goes on, and a crash can still lose its row. Mending that needs room that is set apart for the log beforehand.
- **No majority of the catalog.** `UPDATE` must go on, so other nodes stand in for the keepers. Readers have always asked every node, also in 0.5.0.
- **A lone survivor.** Keepers that are lost or given up do not count, so one disk does, as for the catalog itself.

`recover` still writes its row afterwards, since it runs when no second disk may exist.

## Changes that are no statements

Nobody knows beforehand whether a write will correct a record. A row before each write to a table with versions would say nothing, and would let the log stop ingest.
So that row is written afterwards, and awaited before the acknowledgement. A write that is cancelled or in doubt counts as `unknown`, or a client could hide one by hanging up.
Such rows are folded, since a feed can correct all day. If no two disks take one, it waits in memory, and a crash then loses it. The replaced values are in `<table>_aside` all the same.

The layers below `audit` tell it by a request to their own node. That changes no message between nodes.

## Corrections by version

0.6 closed both gaps above. Full disks are met by [allocated room](allocated-reserve.md), and corrections as follows.

| option | against |
|---|---|
| Save a row before every write to a table with versions | Plain ingest would wait for the log, and the row would say nothing |
| The leader saves the row when it finds a correction | It does not know the author, and a write behind it would wait |
| **The leader refuses a correction until the write says that it is audited** | One more try for the first correction of each hour |

The node that took the write saves the hour's folded row as `unknown`, remembers until when it stands, and sends again. A steady stream pays one look-up in a map for each request, and no further message or sync.
A native client needs no change: its leader's node or relay saves the row, and the client resends what was unacknowledged, as it always has.
The mark is a field of layout 8 whose default is "audited", so until an upgrade is finalized the row follows the correction, as in 0.5.1.

## What it costs

One client sent 300 requests of 1,000 corrections by version to three nodes, on four cores of a busy machine. The runs alternated, and the one that came second was the dearer each time.

| order | processor seconds, 0.5.1 | 0.6 | two nodes of 0.6 and one of 0.5.1 |
|---|---|---|---|
| 0.5.1 first | 3.7, 3.3, 3.2 | 4.2, 4.4, 4.1 | 5.1, 4.6, 4.0 |
| 0.6 first, under `perf` | 5.2, 5.1 | 4.9, 4.8 | |

The two profiles look alike, with 29% in `IdentitySet::apart_with`. So this shows no steady cost, and cannot rule out one of a quarter.
The first correction, which waits for its row, took 15 to 53 ms against 8 to 17. The next hour's first takes the same path, and was not timed. A node's start took 0.05 to 0.2 s in both releases.
