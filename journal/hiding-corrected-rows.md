# Corrected rows are hidden by tombstones

**Problem.** Storage took each key to exist once. A second value was a conflict, and with a version in the key a view added both, so 5 corrected to 3 gave 8.

Only the last option was built. The others were rejected by reasoning. Three nodes on four cores take 62,000 corrections a second, scattered over 16M stored records with one view, at 22 µs of CPU each.

| option | why not, or why |
|---|---|
| Merge versions in every scan, as LevelDB does | Scans concatenate cursors, so every one would pay, also in a table that is never corrected |
| Bitmaps of row numbers for each component | The cheapest to scan. But followers may have other files, a merge must map rows that were hidden while it ran, and deleted keys would need a store by key anyway |
| Tombstones only in the manifest | It must stay small, so scattered corrections would rewrite a component of millions of rows for a few dozen |
| **Tombstones by key, in components of their own** | Copying, scrubbing, snapshots and backups take them like any file. Chosen |

Tombstones are sorted by ten minutes of event time first. Sorted by key alone, a file that spans a day would be read whole for each of 144 components.

Three rules keep the rest simple.

- A tombstone stays in memory while its key has a row there. So rows in memory are never checked against files, and a search needs no stored tombstone of a replaced key.
- A key changes at most once in an entry. The leader folds a request's versions together, and each replaced one still goes to the audit trail.
- Reviving a deleted key takes two requests, of which the second names the deletions that the first found. With a flag alone, a request that a paused relay delivers late would undo a later `DELETE`.

## What failed

- A scan judged by a slice's first row whether any could be hidden. After a restart, carried strays come before replayed ones that are older, and a deleted row came back. The property test found it.
- An `UPDATE` of 16M records stopped with `40003`. A flush sought each row's key in every run of tombstones, and now finds them by hash, which took 4M records from 7.1 µs of CPU each to 3.5.
  Views also decoded all their logged changes at once, so a node with 256 MiB reached 365. They now take a share of the keys at a time. The statement ends in about 90 s, and a node reaches 278 MiB, or 239 without the program's pages.
- A restore rewrote the manifest without the new fields, and reset the tombstones' positions. They now go on from one log to the next.
- Keeping the count of records exact when a row expires just as it is hidden took a special case for each race. Those were removed. The count may then be slightly low, until the tree has no tombstones.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Tombstones

One log entry hides a key's row with a **tombstone**, and adds the new row unless the key is deleted. A tombstone has the key and a position, never a row number.
A slice that a leader has filled also notes which of its rows are hidden, so a scan of it compares no keys.
Each component says through which position it has applied them, so a scan that overlaps no later one filters nothing.

A flush leaves out hidden rows, and writes tombstones to components of their own, sorted by ten minutes of event time and then by key. The manifest carries those whose keys have a row
in memory, and up to 4,096 others. Merges leave out hidden rows too, and a component is written again once its time has a quarter as many tombstones as it has rows.
A tombstone goes when every component of its time has applied it. That of a deleted key also waits for retention.
