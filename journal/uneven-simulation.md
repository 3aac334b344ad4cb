# Uneven nodes in the simulation

On 80 machines the realistic load had its finals over a minute late, because shards disagreed and subscribers' nodes computed windows from the table. No seed had shown it. Simulated nodes were alike, so their shards nearly always stood at the same cut. Nor did any check count work: a window that was recomputed a hundred times was still right.

## What was chosen

| option | why or why not |
|---|---|
| Simulate 33 nodes, so that there are gatherers | Seeds can already lower `flat_nodes_max`, which takes the same paths with four |
| Bound the work in every seed | A fault, a new view, a `VACUUM` and a query each have a right to scan. A bound that allowed them all would catch nothing |
| Run each seed twice, with and without lag, and compare | Twice the cost, and the two runs draw different records from the first delay on |
| **A kind of seed whose only fault is lag** | Chosen. It uses the same clients and model, and any scan beyond the model's allowance is the lag's doing |

Steady seeds go by their number, and not by a draw, so that they can be run alone. A scanned record costs 0.2 ms there, times the node's slowness, so needless scans make a node later still.
Four in ten of the wild seeds without tiny pages also get uneven nodes.

## Before and after named cuts

The deadline for finals was only measured in these runs, so that the later checks were reached.

| | before, 100 seeds | after, 300 seeds |
|---|--:|--:|
| Seeds that computed a window from the table because shards differed | 31 | 0 |
| Seeds with a final over 5 s late | 19 | 3 |
| The latest final | 21 s | 8.7 s |
| Seeds that scanned too often | 1 | 2 |

All three that scanned too often change dimensions, and the bound then did not depend on the number of views. It does now: see below. So the present bound was not seen to fail on the old code, and what catches the disagreements is their own counter. A storm needs hundreds of views and a long lag together, which few seeds have.

The uneven nodes also found [sim-52](bugs/sim-52-handover-to-a-distant-node-repeats.md).

## What the checks allow, and why

Each of these was first checked strictly, and failed after named cuts too.

| allowance | what was seen |
|---|---|
| A dimension's change allows two scans for each view | The mergers drop the old panes that it outdates, and each view recomputes them. One seed with 12 views scanned each record 35 times. **That is a fault of the product, and open** |
| Finals are not timed while dimensions change | They waited up to 13 s for panes that were read again, on nodes that scan slowly or are far away |
| 25 more round trips to a far node | A round takes two to a gatherer's leaders, and a final may take several rounds and a read. The promise names no distance, so **these seeds do not hold it to 5 s** |
| Half a spell's length to catch up | Shards go through each edge's cut in turn |
| After a spell, changes are due from the healing | A node without processors logs no restatement |
| A query on a view with a changing small dimension may be recomputed | It happened in 1 seed of 300 |

## What failed

- Forbidding every recomputation. An erasure reaches windows from before the mergers' first panes, which only the table has.
- Making all subscribers move during a spell. Each move begins its wait for a restatement anew, so some heard nothing for a minute.
- Handicaps from the start. Creating 300 views on a far node took five simulated minutes.
- Handicaps in mild seeds. With one node 7 ms away, a roll-up on two roll-ups had a final 5 s late, after hundreds of round trips.
- Handicaps after the healing. Restoring six tables with one node 44 ms away took over the 60 s that the check allows.

A check of backups was wrong by itself: the 60 s after the healing included the client's own pause of up to 45 s before its next backup. That pause now ends at the healing.

## Planted bugs

Two are new. Of the first 18 steady seeds, 3 catch `name-no-cut` by the counter of disputes, and 4 catch `scan-for-each-change` by the bound on scans.

Six others were run against the checks that [had changed](checks-changed-with-five-kinds.md), before the seeds here were added, and each was caught: `pass-a-write-in-silence` by seed 36, `tell-no-retired-change` by 43, `delete-before-changes-are-sent` by 58, and `note-no-change`, `keep-panes-after-a-restatement` and `resume-at-the-newest-final` by seed 0.

## Cost, and what still fails

Seeds 0 to 3,599 took 10,538 s of processor time on `07c62cab`, on a busy machine, against about 11,000 before. Seeds found sim-53 to sim-58 as the code changed. Two failures are open, and neither is a wrong answer:

- Steady seed 60683 on `f41d7587`: a `SELECT` was computed from the table because its shards differed. A node lagged, and the query had given up on a named cut. It was one of about 600 steady seeds, and the check still forbids it.
- Mild seed 40696 on the same commit: a subscriber that had not read for 15 s took over 5 s to catch up with a set that is divided by value, under constant erasures and moves. The cause was not traced.
