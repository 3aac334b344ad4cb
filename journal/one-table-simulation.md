# All features on one simulated table

Most bugs of 0.5.0 were two features used together, and its simulation gave each feature a table of its own. Now `readings` has them all, and the corrector's and the topology's tables are gone.

## The model

| option | why or why not |
|---|---|
| Compare views with the tables when all is quiet, as the old workloads did | It judges no final or revision in mid-run, and no window whose records have expired |
| One change at a time, so that there is one right answer | Changes would never meet each other, or a fault |
| **Each key's states in order, with when each was sent and first known** | Chosen. An answer may have any state in between, for each record and each joined row. A search then asks whether some choice gives the count, sum and maximum |

Groups are judged one by one, so a record that is in doubt between two could count in both. After 4,000 steps the search checks only the limits. Once nothing is in doubt, the comparison is exact.
Retention is taken from the table's clock, five times a second, and is itself held to the time of day.

## What it found

Its first 2,600 seeds found [sim-3](bugs/sim-3-swapped-values-are-no-change.md), [sim-4](bugs/sim-4-window-counts-a-record-twice.md), [sim-5](bugs/sim-5-loss-drops-a-stacks-changes.md), [sim-6](bugs/sim-6-edit-and-its-repeat-in-one-entry.md), [sim-7](bugs/sim-7-final-after-its-progress.md) and [sim-8](bugs/sim-8-refusal-by-an-old-lateness.md). The old simulation passed with all of them.

Earlier fixes were undone as patches in `tests/simulation/planted`. Only seeds that have the features in question were run, in order, and each one that failed passes without its patch.

| bug | patch | first seed that fails | seeds run |
|---|---|---|---|
| field-2 | `trust-a-former-querys-rows` | 39 | 11 |
| leads-10 | `blank-a-cut-window` | 93 | 3 |
| rollups-1 | `erase-by-the-time-of-day` | 93 | 3 |
| rollups-7 | `expire-before-changes-are-saved` | 40 | 4 |
| upkeep-2 | `forget-a-dropped-tables-erasures` | 49 | 23 |
| sim-3 | `tell-dimensions-apart-by-crc` | 68 | 20 |
| sim-4 | `revise-from-stale-panes` | 87 | 32 |

Undoing leads-11 was not caught in 20 such seeds, nor record-16 in 120, nor perhaps-1 in 45, nor upkeep-3 in at least 39.

## Checks that were wrong

- A leader answers `erased` without a majority. That is true, since a committed erasure holds for ever.
- A roll-up that is not by the key keeps an erased record's text in `max(note)`, as the guide says.
- If `HAVING` had left a key out of a window without records, an erasure that cuts it gives the key no row.
- After a replacement a window comes whole, though it may be unchanged or have come within 30 s.

## What it excuses

- `VACUUM` took over a minute, since savers rest three times as long as they work, and each later `VACUUM` puts off the folding that an earlier one waits for. It gets ten minutes, and so did an erasure that cuts a stacked window, until [that was fixed](bugs/sim-9-erasure-waits-for-a-stack.md).

## Not done

The constants that choose between deltas, patches and recomputation are not drawn from the seed. No view gets other windows, and no erasure is made just before a loss.
Seeds 0 to 3,599 took 6,090 s of processor time, on a busy machine.
