# Colocated dimensions

## The problem

A real reading names only its meter, so load per feeder needs a join to a topology of 30 to 250 million rows. A reference table lives in the catalog and stops at 32 MiB, below 2 million meters.
The topology is also corrected after the fact, and finals must follow at the cost of what changed.

## Where the rows live

| option | verdict |
|---|---|
| Stamp the feeder on each record as it comes | Every frame would be repacked, a resend would conflict, and a backdated change would rewrite records |
| A table with its own groups, on the same nodes | A pane would depend on two logs, whose leaders can part |
| One more tree for all dimensions, with opaque rows | No reuse of scans, corrections or typed columns |
| **A nested `Store` and `Leader` in the partition's log** | Chosen. Every way in, corrections, scans, epochs and the aside table needed only a table id |

Only the last was built. Followers flush a dimension for themselves instead of copying their leader. That triples a small cost, and lets any replica give the state at any entry, so its change log is of use after a failover.

## How a change reaches views

The leader could log only the changed keys, and leave finding their records to each pull. But then every shard repeats the search, and the clock must assume that all time since `valid_from` has changed.
A new meter that is valid from the year 2000 would restate everything. So the leader searches once, and logs the records.

The search reads the disk, so it cannot be part of deciding an entry. It cannot come first either, since a reload of 30 million duplicates would search for them all. Hence a change takes two entries, and readings go on between them.

## The index

A slot of 20 bytes and a directory entry for every two slots make 22.02 bytes a meter, with 30,000 feeders. Separate columns would miss the cache four times a lookup instead of twice.
A new state costs 1.4 to 2 µs.

These are thread CPU times for batches of 4,096 random keys, on an AMD EPYC whose 32 cores had a load of 50 to 130. They vary by a factor of two, so they need repeating on an idle machine.

| rows | one loop, prefetching 16 ahead | loops over groups of 64 | of 256 |
|---|--:|--:|--:|
| 10,000 `bigint` | 10 ns | | |
| 30 million `bigint`, in 6 partitions | 76, 76, 69 ns | 27, 55, 53 ns | 37, 49, 57 ns |
| 30 million, in 18 | 52, 57, 61 ns | 52, 50, 49 ns | |
| 3 million `text` | 314, 435, 402 ns | 96, 177, 177 ns | 101, 161, 171 ns |

Groups of 64 were kept. The goal of 40 ns at 30 million was met in only some runs. Nearly all of the time is the two misses. Noting each slot's values during the search, to spare a second visit, gained nothing that showed: 48, 42 and 50 ns against 31, 38 and 55.

With one row in 256 changed since the base was built, a lookup costs about 10 ns more. With one in 32 it costs 200 to 900 ns in all, so an index that is ten seconds old is rebuilt at one in 512. Building takes 35 to 145 ns a row.

Three million rows with scattered times, in random order, loaded into one partition on three nodes in 1.3 s, and made two components. Loading them again took 2.0 s. Thirty million were not loaded.

## What went wrong

- A replica without an index bounded its scan by column 0 instead of the key's column. Every cluster test had the key first. The simulation's table does not, and it showed wrong finals after a failover in 3 of 30 seeds.
- An erasure that was logged during a search crashed the leader, since such an entry has no rows. `millrace bench hub` found it. The simulation now erases meters of the joined table.
- A rebuild that found no room dropped a good index. It now keeps it.

## What is left

A change that touches an open record has that record's live panes read again whole, as a correction does. In `hub` with 3 million meters, views scanned about 2 million records a second, for 150,000 that were sent.
Erasures account for an unknown part of that. The search has the open records, so logging them too would let leaders subtract them instead.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Storage

A dimension is a `Store` inside the partition's `Store`, with a `Leader` inside the partition's `Leader`. They are the classes that serve records, so identity, corrections, epochs, scans and the aside table need no second implementation.
The inner leader's entries are wrapped in the partition's.

The partition's header lists its dimensions, with their columns and keys. A follower opens and drops trees by that list, and not by its catalog.
A leader adds to the list as soon as its catalog has a new dimension, or a view that joins one. It takes either back only under a later epoch of the table, so a leader with an old catalog undoes nothing.

The trees ignore time. All rows in memory share one slice, and components are merged by size. Each replica decodes, flushes and merges for itself, so it can give the dimension's state at any entry.

In the catalog a dimension is a table without groups. Its placement is a copy of its table's, so senders and scans find its leaders as usual.

### The path of a colocated change

1. The dimension's leader judges the rows and logs them. If any is new and a view joins the dimension, the header marks it as **pending**, with the earliest `valid_from`. Views go on with the old state, and further rows wait.
2. A worker scans the partition's records of the changed keys from that time on. It keeps those that join other values under the new state than under the old. The leader takes records meanwhile, and the search reads their entries afterwards.
3. A second entry ends the pending state. It has the sealed records that were found, and the times of the open ones. Only now is the sender answered.
4. Every replica puts those records into its change log, as removed under the old state and added under the new. From there on they are a [correction](../docs/internals/views.md#the-path-of-a-restatement). Open panes follow in the same way, and a tail of those times is read again.

The search gives up at 65,536 records, 4 MiB or 32,768 blocks. The entry then marks all time that has records since that `valid_from`.

A new leader goes on at step 2, since followers keep the old state and the changed keys too. One that restarted or was rebuilt after step 1 lacks them, so it marks that time, and serves no read before it has.
