# Bases and deltas on a leader

This is the leaders' half of [leaders without panes](leaders-without-panes.md). A base is the scan of a slice. All times are from a busy Xeon host, where equal runs differ by a tenth.

## The problem

Without a cache, each shard's pull would cause its own scan, and a lagging shard would add work just when there is none to spare. So eight shards must cost one scan, however they drift.

## Sharing among shards

| option | why it was taken or left |
|---|---|
| The clock numbers cuts, and each partition pins one | Left. Shards ask for the same seal, so "the oldest recent snapshot that will do" gives them the same one without any agreement |
| A pull names the layout, and the first scans for all its sets | Left. Pulls that come within 2 ms share a scan, so a leader needs no layout |
| Keep each scan's packed panes, by set, time and snapshot | Taken. A late shard gets an old base with a delta on top |
| Scan each stretch of the log between two snapshots once, and chain those | Left. Each stretch would pay the fixed cost below, and the merger would get more parts |
| Answer a late shard from the snapshots that half of the shards have had | Taken. It then asks for deltas that exist. A shard that skips a seal still costs one scan |

Two mistakes were caught before any release:

- A base overlapped an empty range, so its old snapshot was chosen for a tail that had to be fresh. `RandomLeaderPanes` found that.
- An old base with removals on top could give a merger an erased key after its purge. Such a base is now scanned again.

## What a scan costs

`pane_bench fleet` is one of 80 leaders of 200M meters under 1,200 views. Each round has a base of 597,000 records and a delta of 27,600. The fleet's cost model had given 2.8 to 3.5 µs a record with open panes, and 1.6 for reading once.

| change | µs a record | base, ms | delta, ms | peak, MiB |
|---|--:|--:|--:|--:|
| Bases and deltas, with 658 sets | 1.51 to 1.63 | 820 to 880 | 124 to 137 | 286 |
| A large batch of `DISTINCT` integers is sorted at once, and not hashed first † | 1.33, twice | 700 | 126 | 251 |
| And only a `DISTINCT` with many repeats shares a task | 1.19 and 1.26 | 620 to 655 | 122 to 130 | 232 |

† With the early packing below.

The last change alone gave 1.49 against 1.55, which is noise. With 6,000 views, both together took 7.0 µs to 6.0. Six sets that count distinct feeders had been three tenths of the scan.

A set's class rules were also made anew whenever a base followed a delta, since the two sort by different columns. Keeping six took planning from a fifth of a small delta to an eighth.

These gained nothing:

| tried | result |
|---|---|
| [Packing a set as soon as it has all its records](patches/early-packing.patch) | Within 4%, and no less memory at the peak |
| Not sorting deltas | The same at 7,900 records, and a fifth more at 27,600 |
| Other thresholds for buckets, pages and shared cells | None beat the noise, and most lost a tenth |

**A scan's fixed cost is small only for sets that it does not touch.** A delta of one record takes 1.1 ms for 332 sets. One of 7,900 records touches nearly all of 658, and takes about 55 ms, of which no function has 4%. So we cut the number of rounds instead.

We estimate the floor at 0.3 µs a record: 30 ns to read and sort it, 1.7 cells at 60 ns to find, fill and pack, and the tasks' share. The scan is four times that. A fifth goes to hash tables, and a third to tasks whose arrays are mostly empty, since a leader sees five records of a feeder in a slice.

## Messages

Forty nodes sent 115 MB/s for 120,000 records a second, and only 32 of that were panes. Each of 658 sets carried its own cuts, which by our count would be 9 MB a round for a merger on 80 machines.
A pull now spells out each cut once, and a reply leaves out what its cut tells. We have not measured the saving.

## The governor

On 80 machines, one node's burst had the dearest views suspended 11 s into the load. Their subscribers then read the table, at up to 1,700M records a second.
Now a base counts as behind only once it has taken longer than its slice. Sets are suspended after 3 s only if they need more than the whole node, and otherwise after 30 s. Their subscribers wait.
The price is that a node which is shared with other programs keeps all finals late for half a minute before it gives any up.

Bases also ran on both cores of every node at once, and the event loops waited for ten cores' worth. They now run on the background workers while they have time to spare.

## Twelve nodes that lose their processors

Twelve nodes shared three cores under 1,200 views, and eight of them had one core from 45 s to 80 s. Each column is one run, and all were right in 1,566 windows.

| | 0.5.1 | now | now, not slowed |
|---|--:|--:|--:|
| The latest final | 37 s | 14 s | 1.1 s |
| Scans of each record, from 45 s to 140 s | 3.0 | 0.94 | 0.96 |
| Views' processor time for a record, in all | 8.4 µs | 4.0 µs | 2.6 µs |
| Cores at 40 s | 1.0 | 1.3 | 1.1 |
| Cores at 120 s and 130 s | 2.0 and 2.6 | 1.9 and 1.7 | 1.4 and 1.3 |

Finals were on time at the first look, 10 s after the slowdown. **But the cost stays a third higher, where the aim was a fifth.** The leaders spread from four nodes to twelve, and stay there.
That doubles the messages, and each leader pays the fixed cost of every round. With four leaders and no fault, the new engine is no cheaper than 0.5.1 on this load.

Rolling upgrades from 0.5.1 under `bench mixed` were right on 6 nodes, and on 36 with gatherers. No final took a second.
