# A promise check of the fixes from c1fb9c33 to 583c90d8

Somebody who had written none of the code recorded what clients sent and got back under load and faults, with new seeds, and judged the records by [the promises](../docs/reference/promises.md).
The machine was busy throughout, so no deadline but the 60 s of a change was enforced.

## What is promised, and what checked it

| promise | checked by |
|---|---|
| 1. No saved record is lost | Every run |
| 2. Each counts once, across resends and failovers | The fault run, and both independent recorders |
| 3. A final equals a recomputation, comes once and in order, follows later changes, and names what it did not wait for | The same, and the chains of transactions |
| 4. Without a majority, writes are refused and nothing turns final | The fault run, and the second recorder |
| 5. A query sees all that was acknowledged | The fault run, and both recorders |
| 6. An error says whether to try again, and old or empty disks change no answer | The same |
| A restore applies every erasure, or fails | The fault run, and the erasures beside drops |
| Publications get each change | The fault run, and the first recorder for webhooks |
| Revocations, the audit log, and upgrading node by node | The upgrade run |

## The runs, all of 583c90d8

| run | seed | faults | size | result |
|---|---|---|---|---|
| The fault run, on 3 nodes | 9101 | 29 | 325,634 rows stored | Held |
| With moves, on 5 nodes | 9103 | 36 | 615,469 | Held |
| The upgrade run, from the real 0.5.1 | 9102 | 37 | 420,054 | Held |
| An independent recorder of corrections, erasures, joins and roll-ups: as it is, with retention, and with changing definitions | 9201 to 9203 | 50 | 218,438 groups compared exactly | Held |
| A second one, with packet filters: on 3 nodes, and with a short `feed_timeout` | 9301, 9302 | 57 | 425,847 records | Held, once it knew the breaks |
| New: four clients erase while the table is dropped and a node is killed or paused. Its backup is then restored | 1 | 29 | 29 drops and 1,177 erasures | No key came back, and no other was lost |
| New: four chains of overlapping transactions write behind a live feed | 1, 2 | 31 | 2,032 commits and 272 finals | Nothing was lost, and no final was short or came twice |

The second recorder failed at first, with the same seeds. It took a refused `CREATE OR REPLACE` with other windows for done, and did not expect an unnamed write in `missing_feeds` where feeds never time out. The manual says both, so a copy of it was changed in those two points and run again.

The chains prove less than their size suggests: 257 of the finals named an unnamed write, and so were allowed to be short, though none was.

## Findings

No run lost a record, gave a wrong answer or brought back an erased key. Three things cost more than they need to, and were left:

- **One killed node makes finals name an unnamed write for 30 s,** if it had an open transaction. 31 windows in a row did so, though the node was back within 2 s and all were whole.
- **With `feed_timeout = 'never'`, that wait seems to hold the finals.** After several crashes in a row, one came 41 s after its window's end. A restarted node could tell the clock that its former writes have ended.
- **Overlapping transactions of up to 2.5 s never let the watermark take its turn,** as the manual says. All 147 finals then named them, and the worst came 19 s late under a `feed_timeout` of 5 s and faults.

The simulation showed [a log that outgrew its check's slack](bugs/sim-20-log-outgrows-the-checks-slack.md).

## After the fixes that went with this check

[hours-10](bugs/hours-10-stated-pass-contradicts-an-inference.md), [hours-11](bugs/hours-11-interval-that-ends-at-the-change.md), [holds-2](bugs/holds-2-writer-cut-off-from-the-clock.md) and [the stricter checks](checks-that-could-be-stricter.md) were followed by an upgrade run (seed 9105, 17 faults), a run of cuts, pauses and kills on 5 nodes (9104, 19 faults), and 400 seeds of the simulation. All held, but their author ran them.

## Not checked

The 5 s of a final, loss of power on real file systems, clusters of over six nodes, Kafka sources and S3 under faults, and `VACUUM` against stalled subscribers outside the simulation and the fault run.
