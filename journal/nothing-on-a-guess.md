# Nothing is deleted on a guess

**Problem.** Model testers lost data in four ways that the manual or the code called limits. One record confirmed a leap of the clocks ([suspects-4](bugs/suspects-4-one-record-confirms-a-leap.md)). An erasure and a restore took other keys' invalid rows ([suspects-7](bugs/suspects-7-erasure-takes-others-invalid-rows.md), [suspects-11](bugs/suspects-11-restore-blanks-others-invalid-rows.md)). A restore emptied a window that an erasure had only cut ([followed-1](bugs/followed-1-restore-takes-the-share-that-stays.md)).
Each time the code could not know, and chose the side that deletes. Now it refuses or waits, and the operator decides. The options below were weighed by reading, and only the chosen ones were built.

## Confirming a time

| option | verdict |
|---|---|
| Only the operator | Every outage of ten minutes would stop the finals of live feeds until somebody acts |
| One median over two minutes | One large request from a wrong clock outweighs a thin feed |
| A vote for each feed | All unnamed writes are one feed, and a heartbeat would weigh as much as a million meters |
| **The least of three medians, each of 40 s** | Chosen. A request sways one round. A round begins with a report, so a table with one record an hour gets there too |

A request that states its progress reports only a median, without a count. Those are judged apart, and both kinds must agree.
A time from `now()` looks just like a live meter's, so the statement marks its request. Leaving out all unnamed writes instead would have made every table that a driver feeds wait for the operator.

The return of clocks that were slow is a leap too. Following it unasked, as far as the time that was once confirmed, would also follow fast clocks that were set right and then go wrong again.
`test_rows_set_aside_under_slow_clocks_stay_for_the_retention` relied on one record to confirm that return, and now has the operator do it.

## Invalid rows in an erasure

| option | verdict |
|---|---|
| Trust the first field of a line of the wrong width | That is a guess too, and leaves an erased key behind when it fails |
| Keep doubtful rows, and warn | `purged` would then be untrue unless somebody reads the warning |
| **Refuse, until the call says `erase` or `keep`** | Chosen |

The choice covers all doubtful rows of a call. To keep one of them, the operator mends it and sends it again first.
Reading `<table>_aside` on the caller's node works in every layout, but passes all replaced and late rows too. So partitions count from layout 9 on, and that read serves only until then.

## Invalid rows in a restore

[Sending all receipts to each partition](restores-refuse-or-wait.md#invalid-rows) had taken nodes of 256 MiB to 361 for a million keys. A receipt has 48 bytes, and was put into hash tables.
The four bytes of a tag would take one other key in 4,300 at that size. Eight bytes of the digest take one in 2 × 10¹³, and are searched where they lie in the message: 8 MB for that million.

## Before finalizing

| operation | what it could do | now |
|---|---|---|
| `erase` with `before`, beside a colocated dimension | [Undo a correction](bugs/sim-21-erasure-undoes-a-correction.md) | Refused in layout 7 |
| `erase` under a catalog's leader of 0.5.1 | [Be undone by a restore](bugs/drops-1-erasure-beside-a-drop.md) | `57P03`, before it erases anything |
| `erase` that meets a long Kafka message | [Leave its last part](bugs/erasure-misses-the-rest-of-a-long-row.md) | Refused before layout 9 |
| `restate` | [Save later records too](bugs/sim-16-failed-restate-begins-again.md) | Refused in layout 7 |
| A publication's hold runs out | [Skip a change](bugs/sim-10-destination-misses-a-change.md) | In layout 7 it does not run out for a change |
| A published saved window expires | [Keep an erased key in the destination](bugs/retention-2-erasure-of-an-expiring-saved-window.md) | In layout 7 none expires |

Refusing the erasure in the last case was the first plan. That would have refused it for a roll-up that is kept for ten years too.
The tests of upgrades made those calls throughout. The fault run now makes the two that are refused only once it has finalized, and the rolling upgrade checks that a refused erasure has changed nothing.
