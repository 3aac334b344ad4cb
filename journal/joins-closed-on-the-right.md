# AS_OF can be closed on the right

**Problem.** A window with `closed => 'right'` gives the reading of 07:00 to the hour that it ends, but `AS_OF` joined it to the price that starts at 07:00. The manual recommended both, and together they made 13,924 of 14,000 monthly bills wrong, by up to 3.34 euros.

## What the statement says

| option | verdict |
|---|---|
| `AS_OF` follows the window's side | The same text would change its meaning in an upgrade, and a query without a window could not agree with its view |
| Allow any offset, as in `ts - interval '15 minutes'` | A change would then touch records at a distance that differs from view to view |
| **`closed => 'left'` or `'right'`, which is required beside such a window** | Chosen. Stored views keep their joins |

The check goes by the names of columns and their aliases. So it also sees a join in a subquery, or under a window over a `WITH` query or a plain view. The first build missed plain views, lists of column names, casts and `UNION`. It may ask for a side where two unrelated columns have one name, which does no harm.
Only the statement's own text is refused, so stored views go on. One that gets a join later, when a plain view under it is replaced, is not checked again.
Until an upgrade is finalized `closed` is refused, so it is not required either.

## How it runs

The lookup's time is the expression `just before(ts)`, so lookups, plans and pane sets need no new field. But a row in force from A to B now reaches the records after A and through B.

| option | verdict |
|---|---|
| Always restate both sides | Every corrected price would also restate the next interval of all plain joins |
| **Partitions know on which sides their views join each dimension** | Chosen. For a colocated one it is in the log, or a new leader with an older catalog would miss the records at the edge |

A pane set has only views with the same sides, because a leader serves a set once it has heard of the oldest of them.

An erasure restarts a key's colocated row at `before`, so a record at exactly that time has no row just before it. Restarting it a microsecond earlier would keep a part of what was to be erased. The simulation found this, and the guide says which `before` to give.
