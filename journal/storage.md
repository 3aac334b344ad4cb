# Storage

Unless noted, figures are from a single-threaded harness that feeds one partition's share of the grid workload
(470,000 meters, 11 minutes) to real trees on a real disk. The machine was a 32-core EPYC guest that other jobs were
loading heavily, and repeated runs differed by up to half. Only the large ratios mean anything.

## Followers copy components

The first tree (6e925df) flushed and merged on every replica. It took 883 ns a record over three replicas: 281 in
flushes, 352 in merges and 111 decoding and appending on followers. The estimate had been 175. That assumed a gather
at 1 ns a value; out of cache it took 3.

Tuning could not remove a factor of three, so followers stopped doing the work. Catch-up already rested on one fact:
any replica's checkpoint, followed by the log, gives the same rows. Adoption is that same install, made incremental, so
it needed no new argument for safety, and the model test covers both. The leader's share then measured 330 ns.
Copying is not free: it about doubles the bytes between nodes. Followers could instead have spilled raw entries and
copied only merged components, but a new leader would then replay ten minutes of log.

## Slices are packed

Slices began as plain columns, so that panes could scan them without copying. With the identity set they took 85 bytes
a row, in buffers that doubled. On these machines the first touch of a page costs about 3 ns a byte, and a new leader
that decoded 50 seconds of entries acknowledged nothing for 8 to 9 seconds. Packed chunks of 4,096 rows and 4-byte slots
take 28 bytes a row, in pieces that reuse what the entries free. The same failover then took 1.2 seconds.

Page faults also persisted in steady state, at 90 to 260 ns a record. A longer decay time in jemalloc did nothing.
The cause was that version 5.3 keeps an 8 MiB `oversize_threshold` in arena 0 whatever the option says, and purges larger
free runs at once.

The page cache has the same cost: filling it was a third of a flush. Components are written and merged with direct I/O,
and the latest flushes are kept in memory for their first readers.

## Strays ride in the manifest

A file for every odd timestamp is too many. One file for all of them is worse: a single fast clock makes it overlap
live traffic, and every fresh record must then be looked up on disk. So a flush saves the latest strays in the
manifest and keeps them in memory. It also means that an unflushed slice is described by its period and first
position alone, which is all that replay needs.

## Merging by sorting

A heap costs more per row as inputs are added, which pushes toward several passes. A merge here reads the next eight
blocks in key order and sorts what no unread block can precede, so 60 inputs cost what 2 do, and one pass is enough.
Our own two-pass radix sort took about 12 ns a row on a slice. Highway's vectorised quicksort takes 5.8, sorts all 64
bits, and replaced it.

## Scheduling

All three policies are at 74e8ee0. Twelve trees of uneven size took 1.2 million rows a second for 40 seconds, with a
bucket closing every 5, on one background worker. One run each:

| policy | components, mean and most | with 16 scans competing | backlog at the end |
|---|---|---|---|
| Greedy: smallest first, behind scans | 308, 434 | 907, 1,263 and rising | 294 MB |
| Fair: all at once | 323, 478 | 384, 509 | none |
| Backlog-driven | 294, 420 | 479, 558 | none |

Flushes lagged alike under all three, since they never wait for merges. Fair did best under scans, but holds a merge's
memory and its output's disk for every tree at once. Backlog-driven is greedy until a tree is a whole merge behind, and
bounded after, so it stayed.

## Encodings

Merged readings took 4.82 bytes, two thirds of it load, time and voltage. Choosing a frame from a sample and counting
its outliers exactly saved 0.9 bits on voltage. A width for every eight differences saved 2.3 on load, where small and
large meters share a block. That gives 4.44, before the index.

## Where a record's time went in 0.2.0

[flush-and-merge.md](flush-and-merge.md) carries on from here.

The aim was 130 ns over all replicas, and it is missed. On three nodes at 750,000 records a second, on the same loaded
machine, flushing and copying took 195 ns and merging 90. A profile of a slower run put admission at about 215. No one
step dominates: most is waiting for memory, as in the identity probe (51 ns) and the flush's gather (30).

## What did not work

- Placing keys in the identity set by their time, so that a batch would touch few pages, made admission slower: 136
  and 156 ns against 101 and 95.
- Software prefetches did little for a cold gather (2.2 ns a value to between 1.4 and 2.3). Plain loads of each line
  first gave 1.1.

## Known to be slow

A resend of a few of a busy table's keys ([searches.md](searches.md)). A text key
takes about three times a number's CPU.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Memory

| part | holds |
|---|---|
| Slices | One for each 10 seconds of event time in which a partition gets at least 8,192 records, or 136 in the hour after a slice of 1,024. Bit-packed columns, and on the leader an identity set of their keys |
| Strays | All other records: a sparse stream, a load of history, a wrong clock |
| Waiting frames | On the leader, the latest entries as they were logged. Many are unpacked into the slices at once |
| Deferred entries | On the [heir](../docs/internals/storage.md#followers-copy-their-leader), the log entries that its components do not cover yet |

These share 40% of `--memory`, and less, down to 5%, while the rest of the process needs it. At seven eighths of that the largest trees flush their oldest slices, sparing those that a backlog is filling. From there on
leaders [slow writes](../docs/internals/replication.md#pacing), and at the limit they hold them back. Two caches, of indexes and of the latest flushes, take up to a thirty-second each, and the
aids below up to a sixteenth.

A new record is checked against one slice. Its identity set is an array of 4-byte slots, each with a row's number and as much of the key's hash
as fits. A key has one cache line of 16 slots, which are compared at once. While a slice fills as those before it did, keys are placed by time
first, so that the rows of one entry share their lines.

A record whose time a component covers is checked against that component's filter, if it has one. If it may be there, a worker looks it up on disk.
Whole keys are compared, and then whole records. For a few keys, a block is searched as it is encoded, and only the values that are compared get decoded.
A component that is searched a lot is read once to make an aid. If it is large and the keys are few, that is done in the background. An aid is
kept until it has gone unused for a minute. While the aids' memory is full of aids in use, a new one must be needed 32 times as much.

| the keys are mostly | aid | effect |
|---|---|---|
| New, and the component's keys recur at a steady rate | A bitmap of each key's times, about 0.4 bytes a record | A late reading that fills a gap is not looked up |
| New otherwise | A Bloom filter, 3 bytes a record | Only about one new record in 5,000 is still looked up |
| Stored, as in a resend | An excerpt: its records from the time that is sought on, as many as fit | A resend in order of time reads the component once for each excerpt, not for each request |

`lsm_filters_total` and `lsm_excerpts_total` count them, and `lsm_keys_read_total` the records that were looked up without.

### Sizes

For the meter readings of `millrace gen`, with 470,000 meters to a partition:

| where | bytes a record |
|---|---|
| In the log | 21 |
| In a leader's identity set, beside the packed columns | 6 |
| Flushed | 15.0 |
| Merged | 4.5 |

Opening a tree with a week of components (1,008) takes 2 ms. Reading one key from each of them takes one thread 19 ms,
or 116 ms when none is cached. Those components were small; at full size each has a larger index to read.

### Limits

- A resend is dearer if it is not in order of time, or has only a few of a busy table's keys: each record may then cost
  the reading of a block.
- A table whose records are not set aside as late, because it has no view, can get components that span days if some
  clocks are far behind. Scans of a past period then read more than they need.
- With too little memory for the table's lateness, slices are flushed while records still arrive for them, and followers
  flush for themselves. One benchmark run that was short of memory throughout took about 1.7 times the CPU.
