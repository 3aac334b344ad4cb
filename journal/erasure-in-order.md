# An erasure takes its place among the changes

**Problem.** Testing 0.5.0 found fourteen ways in which an erasure lost somebody else's data, gave a wrong total or left a copy. Most had one cause. A rule held for ever and asked nobody when a row had come, and it was used for things that E5 does not cover: rows ahead of the call, and saved windows that a restatement was about to write.

Only the chosen options were built. The others were judged by reading, and have no figures.

## Rows ahead of the call

| option | verdict |
|---|---|
| One rule for each stored time, never merged | Still drops the next customer's tariff of the same date |
| Refuse only a row with the same values | The next customer may have the same tariff, and a digest of values is a copy of them |
| A rule that hides only rows logged before it | Scans could do that. But the identity sets would call a new row a duplicate of the hidden one, and a node of 0.5.0 would hide the new row |
| **Tombstones that remember no version** | Chosen. They have positions already, and 0.5.0 reads them |

A tombstone has the key, and stays until every component of its time is written again. So a sweep now drops those of a wholly erased key once it has been through the records. That also mends a leak that nobody had reported: a future row that was deleted before its erasure kept the key in a tombstone for good.

The price is that a replay brings back a removed row whose time is after the call. The guide had always limited its promise to earlier times.

The rules that 0.5.0 left could not simply be ignored. A follower that has not yet swept one would hide a new row when it became leader. So they lapse at the purge, which all nodes take part in, and rows wait until then.

## Saved windows

0.5.0 blanked all of a key's windows and also restated them. A patch then subtracted records from a blank row. Now a window is either restated or blanked, by the clock's one boundary, under a hold.

For a window that `before` cuts and that has no records:

| option | verdict |
|---|---|
| Blank it, or keep it, and warn | Loses the next customer's share, or keeps the former one's |
| Put the erased times among the ordinary changes | Every old window of every view would turn `restated`, and retention would wait for it |
| Have stacks compute all erased times again | Years of a roll-up by meter for each call. It is used only until the upgrade is finalized, and for a top |
| **A second history with just the cut times; refuse if there is no source** | Chosen |

The first plan was to compute saved totals on top again too. That would have taken an erased meter's energy out of past years' district totals, which the guide says stay. Only a total that still has some records is computed again, since it would be by any later change.

## `purged`

A file on each disk could say which sweeps it has seen, and would go back with the disk. It would save a purge of the log after each start. Keeping that in memory needs no format, and the log is purged twice a day anyway.

## Invalid rows

Keeping them and never saying `purged` would leave the user no way on. Erasing all of them loses other customers' rows. So their text is searched, and a doubt is settled for erasing.

## Wrong guesses

- A colocated dimension first refused whatever its table had erased. The simulation (seed 34) interrupted an erasure between the two, and the dimension then called a row `erased` that it still showed. It now inherits only the receipts from before it was attached. The same gap was in a restore of a backup that was taken at that moment.
