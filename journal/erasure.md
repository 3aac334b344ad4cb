# An erasure is a rule first, and a receipt later

**Problem.** A utility must forget a customer: at once for readers, soon for the disks, and for ever for replays. `DELETE` does none of that. It writes a tombstone and an audit row for each record, and both have the key.

Only the last option was built.

| option | why not, or why |
|---|---|
| `DELETE` without the audit trail | A tombstone for each record keeps the key, and stops only the replays of records that were stored |
| A cipher key for each customer | Columns are encoded across thousands of keys |
| Rules in the catalog | A meter a second would go through one log to every node, and that log would have to be purged too |
| **Rules in the key's partition** | They are ordered with the rows, and are copied and backed up with them. Chosen |

- A rule is a key and a range of event time, and does not ask when a row was logged. Rows in files have lost their positions, so it could not. Stored rows that lie ahead of an erasure get narrow rules of their own instead.
- A rule has the plain key until it is swept, because a scan can then skip blocks by their minima and maxima. With only a hash, every scan would hash every key.
- A roll-up's row is blanked, not removed. Its window's head counts the rows, which is how a loss is noticed, and rewriting ten years of heads for each meter would cost far more.
- `VACUUM` waits for a node that is down. The other choice was to return while a disk still has the bytes.

## Costs

These are CPU seconds of three nodes together, on a busy machine.

| work | without rules | with rules |
|---|---|---|
| Inserting 24M records, beside a million erased keys | 4.75 | 4.77 |
| 30 scans of 12M records whose times no rule overlaps | 0.64 | 0.57 |
| 30 scans of 24M records, half of them under 1,200 unswept rules | 0.98 | 1.50, and 0.86 after `VACUUM` |

One call for one key with 120 records takes 1.4 ms, and one call for 1,000 such keys takes 60 ms. Their `VACUUM` takes 0.25 s.

## What failed

Most leaks were of values that no row uses any more. Searching the files for known texts found them.

- Blocks and frames carried their batch's whole dictionary, and a log entry kept the rows of a frame that it left out.
- A block's least and greatest text came from that dictionary too. Only the simulation found that one.
- Replaced rows of saved windows, and a removed record beside its negative in a pane, still had the values.
- Every erasure changes the oldest time that is kept, and retention waits for changes. So a steady stream of them stopped it. A change now says how much had expired when it was made.

## Later erasures in a restored roll-up

A restore blanked only typed rows. With conversion held off by hand, a backup of 0.4.0's packed windows came back with all three rows of two erased meters.

| option | why not, or why |
|---|---|
| A backup waits for the conversion | It would then wait for ever on full disks, or for a view that cannot run: just when a backup is wanted |
| The conversion applies the receipts | The windows are read in their old form until then, and the old pages keep the bytes |
| The restore takes the rows out of the packed pages (chosen) | A pure function in the copy that it makes anyway. It also cleans pages that were converted but not yet dropped |

Reading that code showed a second hole. An erasure reaches the records before the roll-ups, so a backup can have its receipt and still have the windows, and the restore skipped receipts that the backup had. It now applies those too, to the windows that end by the erasure's time. A window that straddles that time is left as the backup has it, since it may be restated already.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Rules and receipts

An erasure is a **rule** in the key's partition: a key and a range of event time. The leader logs no row that a rule covers. So a rule can be applied to any row, any number of times, without asking which came first.
A tree keeps its rules in memory and in its manifest. A scan applies them only to the components and blocks whose times and keys they overlap, and so does every flush and merge.

Once the rows have left every file, the rule becomes a **receipt**, which has a keyed hash in place of the key. Receipts lie in components of their own, and only leaders read them.
A leader tests a row's time first, then a 32-bit tag that follows from the hash that routed the row, and computes SHA-256 only for a known tag.

Only a rule for the records before some time holds for ever. A roll-up's rule lapses when it is purged, and so does a rule that 0.5.0 made for rows ahead of its erasure.
A leader that finds one of those makes a `VACUUM` due, and until then leaves the rows that it covers unacknowledged.
Likewise, a further receipt shortens a rule that 0.5.0 dated by [clocks that were ahead](wrong-clocks.md).

### `CALL erase`

1. It holds the table's retention, so that each saved window is judged once. Those from `retained_from()` on will be restated, and the earlier ones will not.
   If `before` cuts one of the earlier ones, in which a key has a row, that must be computable from the roll-up's source. Otherwise the call is refused here.
   Before that, it registers with the clock of each roll-up whose windows it can change. [None of those expires](erasures-hold-saved-windows.md) until the roll-ups on it and its publications have the erasure. It finds which totals still have their sources' windows.
2. Each key's leader stops taking its rows, and leaves them unacknowledged (`partition/replica/eraser.h`).
3. It reads the key's records on a worker. Without `before`, the stored ones that lie ahead get tombstones that remember no version, so that new rows of those times are saved.
4. It logs one entry, with the rules for the records and the aside rows, and the removed records as a change. Views follow that as they do a `DELETE`. If the records are too many, the change has only their times, and those windows are computed again.
5. Each colocated dimension does the same. The rule's entry also adds the row in force again, so that no change can come between the two, and names the rows that go, for the index and the joins. Before an upgrade is finalized, that row has an entry of its own. A dimension that is created later goes by its table's receipts, except for keys whose covered rows 0.5.0 let it store.
6. Every partition looks for the keys among its invalid rows and its dimensions', and searches the text of those that have no key (`partition/replica/mentions.h`). It logs a receipt with a keyed hash of each text, which keeps that text out, and then rules that name the rows by their stamps. The parts of a long Kafka message from 0.5.1 share only their cause. So the long ones stay until a second round has taken the last part by that cause, and go in a third.
7. Each roll-up that is grouped by the key gets a rule for the windows that will not be restated and end by `before`. That rule **blanks** a row instead of hiding it, so a window's head can still count its rows and tell a loss from an erasure.
8. The table's clock notes those times in `erased_windows`, and `before` in `cut_windows`, under the next restatement. Once that is done, the call gives its number to the roll-ups' clocks, and returns.
   Subtotals, subscribers, readers and savers all follow those histories (`window/definition/changed_windows.h`).
9. Every node notes when it heard that the erasure had ended, beside the positions of its rules.
10. The catalog's leader confirms that the table is still there, once any drop of it that is under way has ended. That leader collects a dropped table's receipts and proposes the drop within one term, so a later drop has this erasure's.

If a roll-up or a dimension is dropped meanwhile, the step begins again without it. In a small dimension, the rule's entry marks the erased times as a change, from which the tables that join it learn of it.

### `VACUUM`

1. Every partition that has unpurged rules logs a **sweep**, once any running one has ended. Its trees flush, write again each older component that has a hidden row or a tombstone of one, and replace the rules by receipts. Followers copy the new files.
2. A restatement brings the views up to date. The savers of roll-ups fold their patches in, and write failed windows again without the values in their errors.
3. The rows of saved windows that no head names any more are deleted, and those tables are swept. A second restatement serves as a fence, so that no saver can still be about to name them (`window/export/compaction.cpp`).
4. Every node ends the cursors that are older than the erasures, and waits for such statements. If it has not heard of an erasure, all are older.
   Each older subscriber must be done with the events from before that restatement, or is ended (`window/subscribe/purge.h`).
   It then waits for its replicas' sweeps, purges its log and the spare segments, joins removed records out of its sealed panes, deletes its cached panes, and waits for the replaced files to be deleted.
   All nodes must say so in one round, because one that is not done may give another its old files.
5. Each [lake](../docs/internals/lake.md) writes the changes through a restatement that has the erasures. Then each partition logs that the sweep is purged.
6. If a roll-up has rules from before layout 7, all its windows that still have their input are computed again, once. Replicas ask for that as soon as the layout is active.

A small dimension's `VACUUM` first runs steps 2 to 5 for each table whose views join it. A node repeats step 4 after each start, and `millrace.erasures` says `purged` only if every node answers that it has.

Every replica asks for a `VACUUM` once its oldest unpurged rule is 20 days old. Each node purges its log about twice a day, since no rule tells of a dropped table or an old disk. A partition also sweeps by itself at 8,192 rules, which bounds the manifest and the cost to scans. It does so sooner if its rules take more than an equal share, among the node's trees, of 2.5% of `--memory`. Only a sweep frees that memory, so its entry does not wait for any.
The catalog's log never has a key. Each spill file is encrypted with a key of its own, which is only in memory. So `VACUUM` tells publications to forget what they have sent, and need not wait for that.
