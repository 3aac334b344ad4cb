# A small dimension is a table with one partition, which readers fetch

**Problem.** Every partition needs all of a dimension that joins on any key. A pane must still follow from one log, and a read or a final must count each change that was acknowledged before it.

## Where the rows live

| option | verdict |
|---|---|
| A reference table, in the catalog | The first plan. It takes only SQL, is rewritten whole by each change, and has no outcomes, versions, audit trail or Kafka. All those would have been written a second time |
| A copy in each partition's log | 32 MiB times 640 partitions times three, and a write would need every partition's majority |
| **A stream table with one partition** | Chosen. Every way in, corrections and backups came with it |

## How a change reaches the views

| option | verdict |
|---|---|
| The write waits until all partitions have logged it | One partition without a majority would stop changes, and a writer that dies leaves the job half done |
| Nodes only poll | A read just after the write would miss it |
| **Before each snapshot for views, a node asks the dimension's leader, and its partitions log what is new** | Chosen. One rule covers finals and reads. It costs a confirmed round trip for each pull, which concurrent ones share. A table's views wait while a dimension that one of them joins has no majority |

A version is named by a digest of its rows, so a failover or an unchanged reload marks nothing. No old version is kept: the entry that takes a new one marks the times at which they differ, and elsewhere either gives the same pane.
So the change log's rows can always be joined to the newest.

A node finds those times by comparing its last copies. A new leader may never have had the logged version. Going by its own copies on either side of that one would be wrong, since a row may have changed and changed back between them.
It then marks all time from the earliest `valid_from` that the dimension's own history of changes shows.

## What it costs

A marked time is read again whole, since a partition cannot know which records a key of an arbitrary expression reaches. Subscribers still get only the rows that changed. Scanning once with both versions, to keep only the records that differ, was not built:
it would still decode and look up every record. A real gain needs a way back from the changed key to the meters, through the colocated dimension.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Small dimensions

A dimension that is not colocated is a table with one partition. Each node with a replica of a table whose views join it keeps a copy in memory.

1. Before a leader takes a snapshot for views, and twice a second anyway, its node asks the dimension's leader for a newer state.
2. Each partition logs the digest of that state. The same entry marks the times at which it differs from the last.
3. Marked panes are stale, and are read again. All others are the same under both states.
