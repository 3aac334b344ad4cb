# The promise check before 0.6.0

Somebody who had written none of the code recorded what clients sent and got back under load and faults, with new seeds, and judged the records by the brief, [the promises](../docs/reference/promises.md) and the guide.
The code was that of 116af197 to a52d10f2, so this check does not cover later commits. The machine had three to four times as much work as processors, so no deadline but the 60 s of a change was enforced.

## What is promised, and what checked it

| promise | checked by |
|---|---|
| 1. No saved record is lost, also with an empty, old or damaged disk, and while replicas move | Every run |
| 2. Each counts once, across resends, versions and failovers | Every run |
| 3. A final equals a recomputation, comes once and in order, and follows later changes within 60 s | The fault run. The crowd checked all but the 60 s, on large windows |
| 4. Without a majority, writes are refused and nothing turns final | The fault run |
| 5. A query sees all that was acknowledged | The fault run and the crowd |
| 6. An error says whether to try again | The same |
| Dimensions, roll-ups, stacked views, views of rows and `PREVIOUS` equal their queries | The grid, exactly |
| An erased record is in no read, and in no restore | The grid |
| Kafka gets each row once, and a webhook's copy equals its view | The fault run |
| A lake shows no record twice and no partial file, deletes no file, and never goes back. It gets each closed period and change, `complete_before` is true, and `VACUUM` waits for it | New on the grid. The edge run checked its final contents |
| A row policy shows just its rows, in reads and subscriptions, also under single sign-on | `readings`, and now the grid too |
| Revocations, the audit log, and upgrading node by node with a way back | The upgrade run |

The grid now has every feature on one table but a Kafka source, which the fault run lacks.

## The runs

Two recorders were written for this check alone, and used the fault run's faults:

- **The crowd** sends 100,000 to 150,000 meters' readings every 5 s to small nodes, and corrects, deletes and erases among them. Subscribers and a reader compare every row of up to seven views with a model. Four have a row for each meter, and the others are a top N, a `count(DISTINCT)` and a stacked view.
- **The edge run** changes records just as a retention of 4 to 30 s takes them, while that retention keeps being altered. The lake must be left with every acknowledged change.

"Tiny limits" means a [patched program](patches/view-limits-from-the-environment.patch), in which every window is paged, every event spooled and every pane set widened.

| run | seed | faults | size | result |
|---|---|---|---|---|
| The fault run with users, on 3 nodes | 6101 | 16 | 179,583 rows stored | Held, but for finding 1 |
| With moves and users, on 5 nodes | 6102 | 58 | 979,164 | The same |
| The same | 6104 | 56 | 1,009,647 | Held |
| With users and tiny limits, on 5 nodes | 6103 | 54 | 675,224 | Held |
| With moves too | 6105 | 44 | 919,358 | Failed by findings 3 and 5. Its subscribers were stopped early, so its end proves nothing |
| The upgrade run, from the real 0.5.1 | 6106 | 35 | 470,292 | Held, but for finding 4 |
| The fault run and the upgrade run, with the mended model | 6107, 6108 | 33 | 421,486 | Held |
| CI's three runs, before that | 1 | 54 | 971,976 | Held |
| The crowd, on 5 nodes of 256 MiB | 6201 | 31 | 586 finals | Held. The stacked view went unjudged, since the recorder cut its sums to 32 bits |
| On 8 nodes of 128 MiB, with sets that begin on one shard | 6202 | 43 | 585 finals, 468 pages, 6 widenings, 10 suspensions | Held, but for findings 2 and 6 |
| On 16 nodes of 256 MiB | 6203 | 34 | 782 finals, 156 pages, 12 widenings | Held, but for finding 2 |
| With moves, on 5 nodes of 160 MiB | 6204 | 23 | 436 finals, 149 suspensions | No wrong row, but see finding 6 |
| The edge run, on 3 nodes, and on 5 with moves and a roll-up | 6301, 6302 | 64 | 14,602 records in the lakes | Held |

In the fault runs no final took over 3.9 s, and no lake lacked a change for over 8.1 s, not counting outages. No node of the crowd had more anonymous memory than its `--memory` in samples 3 s apart.

## Findings

No run lost a record, gave a wrong final or brought back an erased key. No line of the product was changed.

1. **An erasure can reach a lake's expired periods,** although `erase` warns that their files stay. The nodes keep expired records on disk for some seconds, and a rewrite then takes the erased key's rows out, and no others. That is harmless, so the manual now says it, and the check allows just that.
2. **A window that is recomputed while an erasure runs can have part of it.** For example, a meter had one of its three readings. All 13 such rows were of a meter whose erasure the window did not yet have to count, and subscribers were left with the right rows or told to read again. A window may have "perhaps later" changes, so this is within the promises.
3. **The grid's model was wrong about the cut hour.** Retention had stopped at 04:54, and an `UPDATE` of 05:02 was refused. That is right, because the published window of a view with `PREVIOUS` reached back to 04:40. The clerk now leaves such an hour alone, since it cannot know whether the publication came first.
4. **The new tenant was timed from before it could subscribe,** in an upgrade. Its time now runs from its start. Timed from the end of the upgrade, the same history passes.
5. **The identity provider hung** while it published keys. Node.js 20 can deadlock when it exports a key that it has just generated. A loop that only does so hung, and the same loop through PEM did not, so the keys now go that way.
6. **Subscribers of suspended views catch up slowly on tiny nodes.** Each erasure has all of a key's windows computed again, and those reads compete with missed finals. One subscriber that resumed got nothing for 28 s. In run 6204, four were still 12 to 33 finals behind four minutes after the load, though they kept advancing, so those finals went unchecked. The promises exempt suspended views. On a full disk, such a subscription ended with `53100`, as the manual says.

## Not checked

The 5 s of a final as a deadline, loss of power on real file systems, gatherers and combiners, relief of slow leaders, Kafka sources, and a lake in S3 under these faults.

## Repeated after most of the fixes

Two fault runs of 30 minutes each (seeds 6160 and 6161, five nodes, with moves and users) passed on cdc2dfdb. They had the lake, policies, single sign-on and both new types on one table, but not yet `DROP COLUMN` or temporary tables.
Of 22,817 finals, the latest took 4.4 s. Twenty writes were refused though they had their majorities, on a host with a load of 50 to 130.

About 7,500 new seeds ran, on four commits, where 20,000 were planned. They and CI's own found [sim-29 to sim-42](bugs), of which four were wrong answers. So more seeds would probably find more.
