# Memory that grows with the number of statements

Figures are the peak resident MiB of the largest of three nodes with `--memory 256MiB`, after [free pages](free-pages.md) had stopped hiding the causes. Causes come from heap profiles.

## What was tried first

200 sessions did one kind of thing at once. Only the `COPY` was a known issue.

| kind | before | after | cause |
|---|---|---|---|
| `INSERT ... SELECT` into 900 columns | 2,047 | 193 | Each held two or three batches of 4 MiB |
| A cursor that rests in a window of 100,000 rows | 1,142 | 185 | Each held the window |
| A cursor that rests in computed text | over 870 | 104 | Each held a batch |
| `COPY` into 900 columns | 844 | 205 | Widened batches |
| `INSERT ... SELECT` of text | 701 | 213 | Batches, and their frames |
| An unnamed statement with 8,000 constants | 332 | 114 | Its tree stayed after `Sync` |
| HTTP uploads into 900 columns | 326 | 217 | A batch takes over 1 MiB, however few its rows |
| Upserts that sort | 199 to 300 | 195 | A merge did not count each run's last page, and small queries were exempt without end |

All rested on one rule: a statement may always have one batch, uncounted, so that it never waits for another.

## Options

| option | verdict |
|---|---|
| Charge that batch, and refuse | Rejected. Ten readers of a large window fit a node, and would have been refused |
| Wait for room before each batch | Rejected for queries. Its size is known only afterwards, so `SELECT 1` would wait for stalled clients |
| Smaller batches as statements multiply | Chosen for computed values, widening and sorts' pages. Uploads did so already. Nobody waits or fails |
| Spill | Chosen for windows of views, whose size the reader does not choose |
| Turns | Chosen where smaller batches do not help: tables of over 32 columns, and the stored records that corrections copy |
| Keep the text, and parse again | Chosen for prepared statements. A shared limit alone would have refused pools that fit |

A turn stops counting after a second, [unless memory is short](bugs/turns-1-slow-copies-pile-up.md), and each table always has one. The first design tied it to its rows alone. But a failed part keeps its keys, and an idle upload its last batch, so turns would have leaked.

Only what a client keeps on purpose is refused: prepared texts, portals, cursors and savepoints, beyond a quarter of the memory.
A first version refused most statements of an ordinary pool with 1,000 parameters in each: its set of parameters took seven times as much as its text. That is now kept as bits.
It refused a driver's `COMMIT` too, which comes as a prepared statement. Short unnamed statements, and those that end transactions, now have more room.

## The shares did not add up

Beside all that was counted, a busy node held 100 to 140 MiB: 36 of the program, and the buffers of flushes, merges, the log and links. Unflushed rows gave way only at 85%, which was too late.
They now get what is left of 85% after the other pools and 152 MiB. On a node of 1 GiB or more that is their whole share, unless other pools are large.

Views borrowed room that seemed free because its users were not counted. After each purge, all that is resident is in use. What that has beyond the counted bytes and 15% is now charged to the budget for five seconds.

| step | a view by 5M meters | correcting large records | takeover |
|---|---|---|---|
| free pages only | 268 to 282 | over 307 | 233 to 263 |
| rows leave 112 MiB | 277 to 281 | over 308 | 223 to 257 |
| 136 MiB, the measured charge, and turns | 230 to 244 | 230 to 242 | 208 to 224 |
| entries of 4 MiB, half as much text in a flush, rows down to 5%, and no excerpts of long rows | 223 to 233 | 219 to 243 | 190 |

For more margin, rows then left 152 MiB, and a search copied 2 MiB of stored records instead of 4. The latter alone gave 209 to 219 for the corrections.
The steps within a row were not measured alone.

With both ports full and every kind of request running, a node still reached 216 to 235. Its 4,000 connections were not charged, and a backup's two files of log entries took 24 MiB.
Each connection now counts for 16 KiB, and a small node makes those files smaller.

## Costs

Small nodes flush sooner: unflushed rows get about 25% of 256 MiB, and 15% of 128. A crowded node computes smaller batches, and parses prepared statements at each use.
Searches for stored versions take turns, two at a time at 256 MiB and eight at 1 GiB. A backlog is logged in entries of 4 MiB instead of 16. None of this was timed.

## The tests' margins

Every test that judges memory ran up to four times: on a core and a half, on under one core, and twice on about one core with stalls. The allocator fills a node to 192 MiB of 256 by design, so that is the usual peak.

| test | largest peak, of 256 MiB |
|---|---|
| A view by 5M meters (record-3, which may fail) | 237 |
| 100 `COPY`s into a wide table | 227 |
| Correcting large records | 218 |
| 100 `UPDATE`s, and scans of several views | 213 |
| Any other | 210 |

Nodes of 128 MiB whose peak is judged reached 96. A merge of long texts added 14 MiB where 21 are allowed, and the node of a stalled subscriber held 180 MB of 250.
