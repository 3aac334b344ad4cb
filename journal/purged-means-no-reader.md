# `purged` means that no reader and no table has the key

**Problem.** `millrace.erasures` said `purged` while a cursor still gave the key's rows ([cursors-1](bugs/cursors-1-cursor-gives-erased-rows.md)). A row that was deleted from a small dimension stayed in its audit trail for ever ([judged-6](bugs/judged-6-small-dimension-cannot-be-erased.md)).
And erasing meter 4711 took another meter's invalid row, whose reading was 4711 ([judged-7](bugs/judged-7-erase-takes-another-keys-invalid-row.md)).

## Cursors

Rows that a query has sorted or kept need not have the key any more, so they cannot be filtered. The cursor has to end.

| when, and which | verdict |
|---|---|
| At `erase` | It breaks a program that walks a cursor and erases key by key |
| At `VACUUM`, all that read the table | A `VACUUM` that begins by itself would end exports that cannot have the key |
| At `VACUUM`, by the receipt's time | That is when the erasure began, and by another node's clock |
| At `VACUUM`, by the age that the leaders report | Messages add to it, so a cursor that was opened just after `erase` would sometimes end. Roll-ups also follow later than the rule |
| **At `VACUUM`, by when the node heard that `erase` had ended** | Exact, and by one clock. Chosen |

So `erase` ends with one small request to each node that is not suspected. It names the log positions of its rules, and a purge names those that it sweeps. A node that has not heard of one takes the erasure to have ended just now, which can only end too many.

A statement that is still running is waited for instead, as it already was while it read old files. Ending it would fail writes such as `INSERT ... SELECT` half way, at a moment that nobody chose.

## Subscribers

At first no subscription was ended, since it is sent the restatement. But its earlier events come first, and those have the rows ([subscribers-1](bugs/subscribers-1-erased-rows-after-purged.md)).

| remedy | verdict |
|---|---|
| Filter the waiting events | A row need not show its key, and a total has its share |
| Drop them, and go back to the last delivered cursor | The subscriber may be within a window, and has provisional rows that its cursor does not tell of |
| End all older subscriptions, as cursors are | Every `VACUUM` would break every dashboard |
| Wait for all | One idle cursor would keep the bytes for ever |
| **Wait for those that read, and end the others** | They resume from a cursor, and lose nothing. Chosen |

A subscriber that reads has a minute, since a large window's change may wait 30 s for its turn. One that began after the erasure is spared, so a slow publication is not begun again by each `VACUUM`.

## Invalid rows

The reader knows which fields parsed, and the leader cannot know, since a line of CSV means nothing without its header. So the key travels with the cause, and is stored in the key's own columns of the aside table.
Sending such a row to its key's partition would let the key's rule cover it. But the same text must then find its receipt in that partition too, which the rows of earlier releases would not. So it stays where its text hashes to, and rules by key pass over rows without an event time.

A row with too few or too many fields keeps no key. Its first field may parse and still be another column's, and trusting it would leave an erased key behind.
So its text is searched, and the erasure of meter 4711 takes another meter's such row if a field of it is 4711. The call's warning counts it.

## Small dimensions

The eraser already served colocated dimensions, so a small one needed only to mark the erased times as a change, as `DELETE` does. Its values also lie in the panes and the replaced saved rows of the tables that join it, so its `VACUUM` includes theirs.

## `VACUUM` with many roll-ups

A stress test had seen 9 s with 15 roll-ups, and no end after 50 s with 150. On three nodes with 300 records it took 4, 6, 11 and 22 s with 1, 15, 50 and 150 roll-ups.
So it ends, and grows in proportion. The machine was busy with other work, and each figure is of one run.

The first guess was that the time is all waiting, since it is about 2 s for each 16 roll-ups, which is how many a `VACUUM` waits for at once. [Telling all savers first](patches/tell-all-savers-first.patch) gave 42 and 45 s with 150, on a still busier machine, so the guess was wrong.
By the code, a node's savers write their changed windows one at a time, and rest three times as long as they have worked, so that finals come first. Every roll-up of this test had a changed window. That pace is kept.
