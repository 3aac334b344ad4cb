# Shards that agree

[Named cuts](named-cuts.md) have since replaced the meetings for closed windows. The comparison remains.

## The problem

A window is put together from one piece for each shard. Each merger pulled its own snapshot of every partition, so a record that [moved between groups](bugs/regroup-2-shards-halve-a-move.md) could be in two pieces, or in none.

## Options

| option | why it was taken or left |
|---|---|
| Panes stand only at places that the log names, such as a seal or a restatement | A read must count pending changes, which lie at no such place. A leader that reads a stale stretch has only its newest snapshot, and could not go back |
| The mergers make their rounds in step | They have lanes, rests and catching up of their own, and fail over alone. One slow set on one shard would hold up all |
| The first shard pulls, and tells the others its counts | Every final would take one more hop, and two pulls in a row, though nearly none meets a move |
| Compare the counts, and try again until they are equal | Under constant changes they never are |
| Compare, and compute the window from its records if they differ | It is right, but each difference costs a scan of the table |
| Compare, make differences rare at the leaders, and scan as the last resort | Taken. Only the comparison has to be right, and the rest may fail at any moment |

## What is compared

Only a change that removes a row can make a record count twice. So `AsOf` has a digest of the counts, and the last restatement that has such a change in the window's time.
Pieces agree if the digests are equal, or if each has all of the other's last such restatement. Steady late records, and corrections of other times, therefore cost nothing.

`Basis::changes` looked as if it would do, but it sums up the rounds that a merger has made. Two shards with the same records differ in it for good after one failover.

Corrections of open panes are not counted as changes. But a leader starts a new series of parts whenever it mends one, and all shards get the same series, so their digest serves.

## What makes them agree

1. A leader keeps the snapshots of a seal for 3 s, and answers the other shards from the oldest that will do.
2. A reader's pull must be fresh, so it cannot use those. After a difference, readers' pulls wait up to 100 ms at each leader for the other shards', and all get one snapshot.
3. After four answers that differ, the reader computes those windows from the records.

In `Moves`, with six simulated nodes and a merger that stalls as each window closes:

| | wrong messages in the four tests of subscribers | wrong windows in 30 reads of four |
|---|---|---|
| before | 22 | 28 |
| shared snapshots alone | 4 | 33 |
| the comparison, with or without those | 0 | 0 |

With stalls of 50 ms, shared snapshots took the repeated reads for a subscriber of changes from 7 to none. In 100 reads under hundreds of moves a second, none needed a third try or a scan.

## Traps

- A new merger bounds what its predecessor may have given out by the seal and the last restatement in its first answer. Those two must come from the newest snapshot, even if the panes do not.
- Row changes lead from the versions that mergers gave out. A subscriber whose version is newer than those rows, or came from the records, has its window read again.
- A shard whose rows did not change says nothing, yet may be the one that differs, as when a record leaves and comes back. So it publishes empty row changes whenever it is ahead.

## Panes that agree

A correction touches one pane, but a dimension's change touches many. So even one shard's window could have [half of it](bugs/joins-4-read-has-half-a-change.md).

| option | why it was taken or left |
|---|---|
| One round pulls the sealed and the open panes | It needs no check, but a set has one seal round at a time, so finals would wait behind readers and revisions |
| Compare the two rounds' counts of changes | Steady late records would make every read scan the table |
| Every recomputation of a joining view keeps its snapshots | Those hold on to flushed memory, though few reads meet a change |
| Compare the last dimension's change that reached the time before the panes' common edge | Taken. Late records and changes of later time cost nothing |

Revisions could make the same comparison and be skipped. But sealed panes follow a change only with its restatement, so a backdated change every few seconds would leave a view with no revisions at all.

[A later decision](one-version-of-a-dimension.md) aligns them instead, and compares the partitions' versions of small dimensions too.

## What is not promised

An `UPDATE` of many meters reaches the partitions one by one. A result in between has it for some partitions' records only, and counts each record once.
Revisions of a set with over a million changed groups a round are not made in step. If it is grouped by a column that can change, constant corrections of open records can leave it with few revisions.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Moves between shards

| what differs | what happens |
|---|---|
| A final | The combiner's log skips it, so the subscriber's node reads it |
| Row changes | The subscriber's node reads their windows. So it does if the subscriber's version has later moves than they have, or if some merger no longer holds the window |
| A revision | The combiner waits for the next |
| The answers to a read | The reader asks again, and has each leader wait up to 100 ms to answer all shards from one snapshot. After four tries it computes those windows from the records |

A window with too many groups for a node is computed from the records a slice at a time. Leaders answer all its slices from one snapshot (`read/pinned_read`).

The same comparison keeps a window to [one state of its dimensions](../docs/internals/dimensions.md#one-state-in-each-result).
