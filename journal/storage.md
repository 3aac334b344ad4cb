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
