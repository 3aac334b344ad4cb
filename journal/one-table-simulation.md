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

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The simulation

`millrace_simulate` runs the real catalog, log, Raft, LSM trees, table clock, feed client, panes, mergers and SQL, over
simulated clocks, disks, workers and links.

A seed draws 3 to 5 nodes, a table of 1 to 4 partitions, up to 3 feeds, and 10 to 90 s of faults. Logs
and trees have tiny limits, so that a few hundred records cause flushes, merges, snapshots and recycled segments.

Every feature is drawn by itself onto that one table, so any two of them meet in some seeds: late records, versions, edits, erasures, a colocated and a small dimension, and retention.
In a third of the seeds it lives in a schema, and `public` has a namesake.
Each of its up to six views may join either dimension or both, join the previous record, go by a local time whose clocks change, be a view of rows, be a roll-up, be stacked, be replaced or be published.

| client | what it does |
|---|---|
| Feeds | Send natively or through a node. They resend, send conflicts, late records and bulk history, stall, die, and move to another node while their old request still runs |
| Long writes | In some wild seeds, unnamed streams, transactions and writes with known rows last for seconds, in overlapping chains. The watermark must pass none without naming it |
| Subscribers | Follow a view from its first window, with any `emit`, move by cursor, and sometimes stop reading |
| Analysts | Read the table and the views on any node, even one that is paused or cut off |
| An administrator | Creates and drops views and tables, and restates a period. It adds columns, and at once writes each through every node. It lengthens a retention while records are being deleted. Those two have tables without views |
| Correctors | Send versions and replays, `UPDATE` and `DELETE`, to the table and to each dimension. They aim at the watermark and at retention's cutoff |
| An eraser | Erases meters, with and without `before`, and runs `VACUUM` |
| An alterer | Changes the table's `retention` and `allowed_lateness`, and gives views another filter |
| Publications | In half of the seeds, one of the views goes to a fake Kafka and a fake webhook, which lose calls and answers. The topic has either mode, and is compacted, cut or widened as its mode allows. Each row must be right, each Kafka message must change something, and both must end with the view's rows. The fault run checks the same against stand-ins |
| A lake | In two seeds of five, the table goes to a fake bucket, which is cut off, loses calls and answers, and delivers writes long after their sender gave up. No state of its files may have a record twice, or one that a `VACUUM` has purged. They must end with the table's records, and with those that have expired |
| An operator | In half the seeds, adds nodes up to seven, drains them, undoes that, and removes them |

One seed in six ends with a loss. One replica of a group misses some writes, corrections, changes of dimensions and perhaps a restatement, and the other two lose their disks, or one does while the other reboots.
The lost nodes are wiped or keep their disks, and crashes, pauses and cuts strike while `recover` runs. A node that returns with its disk must stop. The cluster must become healthy with all that the survivors had, and every view and subscriber must agree with the table.

One seed in fifteen ends with a leap of most clocks or a long outage, amid restarts. An idle table must close no window, and delete or erase no record, by the new time until that is confirmed. Then it must catch up.

### Faults

One seed in three is **mild**: one node at a time is killed, paused or cut off, perhaps in one direction or from one
peer. The rest are **wild**, and overlap any of these:

| | faults |
|---|---|
| Processes | Kill, also between two steps of a write; pause; in half the seeds, replacement after 4 s of silence |
| Links | Cuts in both directions or one, of a node or of one pair; broken links; delays up to 1.5 s |
| Power | Lost on one node or on all, also in the middle of a write on each. What was not synced is dropped, torn or garbled |
| Disks | Slow; full, or able to write the log but no table, on one node or on all; failing writes or reads; any file with flipped bits or cut short; a bad sector in a component |
| Machines | One stands still with its clock, reboots in order, or is rolled back with its witness |
| Forgetting | A disk is wiped, or restored from a copy of any age, with or without a reboot; a node returns to its old machine, with that one's disk and witness |
| Clocks | Wrong by up to two days, jumping there and back, also across a restart. Feeds send records from the future, and none may be saved |

Faults are aimed at partition leaders, the table clock, the catalog, mergers and the node that a client uses. Some
are timed at an acknowledgement, a schema change, a flush, a merge, retention, an election or a snapshot. **Plots** string
together the faults that chance would seldom combine:

- One node misses some writes. As it returns, another forgets them and the rest go down.
- A leader sleeps through its replacement, and wakes cut off from its followers, or from all but one that has forgotten.
- Replicas move, perhaps unknown to the third. The nodes that took them go down, one that knew forgets, and the partition is placed where it was.
- The cluster grows. The new nodes are down until they are replaced, and a founder forgets.

As the promises require, one node has the wrong clock, and one at a time the disk that forgets or is damaged. Another is
struck as soon as the damage is repaired and `status --wait` returns.

The simulated disk promises no more than Linux does. A name is durable only once its directory is synced, and unsynced
changes of names are lost in any combination. An operation that fails may have taken effect, in whole or in part. After a failed
sync the bytes stay readable, but no later sync writes them.

### Checks

At the end everything is healed. Every replica must return to work, every damaged file must be repaired, `status --wait` must return,
every record must get an outcome, and every window must turn final, each within 60 simulated seconds.

The model keeps each key's states in order, with when each was sent and when a client first knew of it. An answer must show, for each record and each row that it joins, a state between the last that was known before the answer was due and the last that was sent before it came.
It excuses a window only once the table's clock says that retention has reached it. An error fails the run unless its code is that of a fault and there was one, or the model agrees with the refusal.

| promise | check |
|---|---|
| 1 | The table holds every saved record at the end, and again after one more node is killed. A resent one is never `late` or `conflict`. A value is in its new column. What a longer retention has saved stays. No replica finds that its leader lacks a committed entry |
| 2 | No query returns a key twice. No revision of a window has more than the table |
| 3 | Every final and restated window, published or read, aggregates all records that were saved before the watermark passed it, and some subset of the later ones. A subscriber hears of each change within 60 s of it, or of the healing in a wild run, and ends with every window's last form unless retention took it. So does a destination, but it gets 180 s in a wild run with erasures or dimensions. Under `emit=final` or `all`, none comes again unchanged or within 30 s. Finals come once each, in order, and none is missing. In mild runs they come within 5 s on a sound node, and no record waits more than 2 s for its outcome |
| 4 | No write is answered while all nodes but one are down, and a final that lacks a partition fails the comparison |
| 5 | Each read of the table or a view has all that was saved, or seen by any query, before it began |
| 6 | All of the above in wild runs, no node's log ever outgrows its limit, and no group has a voter that the catalog has let go |

After an erasure no read shows the records, each saved window is as [the guide](../docs/guide/erasure.md#what-a-read-shows) says, and after `VACUUM` no disk has their values.

The simulation has no `frozen_before` or Kafka source. Only faults, bulk loads, small dimensions and small nodes take it down the slow paths of a restatement.

A run of 1,000 seeds or more also fails if no seed reaches one of the rare paths listed in `tests/simulation/simulate.py`. That file also lists the seeds that show a known issue, each of which must fail in the way that it names.

Replication has a second, cheaper simulation with a plain state machine, which reaches its corners more often:
`MILLRACE_SEEDS=0:10000 build/release/bin/consensus_test --gtest_filter='Random*'`.
