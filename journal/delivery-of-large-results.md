# From the mergers to the subscribers

**Problem.** On 80 machines of two cores, with 12M records a second and 1,200 `mixed` views in 8 shards, half of the mergers had published 3 s after the watermark, but subscribers' nodes had the finals after 12 to 17 s.
No revision came for 100 s. From 120 s on, the class `revision` took 43 to 69 cores, and finals stopped.

## What the logs said

**We guessed that results travelled slowly, and that was wrong.** The table of phases gave the median merger, and left out one that skipped an edge. Listed by node, the milestones showed:

| symptom | cause | where it was mended |
|---|---|---|
| 12 to 17 s | One shard moved to another node after 33 s and then lagged by up to 25 s. A combiner had most edges before the last shard had logged its round's end | [The slices](leaders-without-panes.md) |
| 43 cores of `revision` | They were on the leaders, each with 0.7 to 1.1 cores, and not on mergers or combiners. By the code, all sets asked for tails because a slow leader counted as missing. This was not traced | The same |
| No revisions | The lagging shard made none. Also, one second of overload on any node dropped them for 20 to 320 s, which began after 13 s | Here |

## What must move

`merger_bench seed=12` has the run's views. It now also decodes each result and makes its JSON. These are its fine and `DISTINCT` sets, scaled to 10M records a second, for one subscriber to each view.
The first run had a 32nd of the fleet and the second a 128th. They ignore the limit on a window's size.

| a second | after 150 s | after 600 s |
|---|--:|--:|
| Finals: rows, MB between nodes, MB of JSON | 1.0M, 17, 137 | 1.9M, 42, 272 |
| Revisions at `revise_every`, likewise | 6.1M, 107, 271 | 11M, 253, 412 |
| The largest final, in rows | 0.6M | 2.6M |

Spread over 80 nodes that is little. But **after ten minutes about six views have finals of 1M to 2.6M rows,** and the largest comes every 5 s. The run had ended before any was large enough for pages.

## Changes

**A step takes a page of every shard.** Shards hold keys by hash, so their pages end at nearly the same key. The reader fetched only the shard that had run out, and then took a step for each other shard's last few rows.
So it made one round trip after the other for each page of each shard. Now it tops up every shard that has under half a page, and asks for each page when the one before arrives.

One view had 2.5M rows and 389 MB of JSON in each final, in 8 shards on 32 nodes that shared four cores of a busy host:

| the median of six finals, in each of three alternating runs | before | after |
|---|---|---|
| Steps | 153 | 20 |
| From its first byte to its last, s | 1.21, 1.02, 1.09 | 0.79, 0.76, 0.81 |
| From stating the progress to the last byte, s | 1.65, 1.31, 1.37 | 1.13, 1.14, 1.12 |
| Workers of the subscriber's node, s | 0.66, 0.52, 0.54 | 0.59, 0.56, 0.61 |

Here a round trip is nearly free, so the gain on machines should be larger. The old way was not timed there. The two halves of the change were not timed apart.

**Overload slows a busy table's revisions to one in 15 s.** They are made of slices, so dropping them spared the leaders nothing. With the wait for a slice, the gap stays under 30 s. In the simulation it is between 10 and 20 s, with no more records scanned.

**A revision that proves too large is not tried again for a minute.** Each try cost what a final does, and was thrown away. A later window that is small is now revised meanwhile.

**A view's finals may wait in an eighth of the views' memory,** where it was 32 MB. A shard that catches up gives several at once, and each that is dropped must be computed again. This is by reasoning, and has no test.

## On the machines again

A run of 150 s had these changes, those to the slices, and 16 shards. Revisions came throughout, but their gaps were not measured. At 13 of 14 edges, 90% of the finals had been made into JSON within 0.7 s of the last shard's round. The first edge was 4 s later, which I have not explained.
The last shard published 2.8 to 14.7 s after the watermark, so that is still where the time goes. Nodes sent 1.8 GB a second, of which 0.65 were cells and 0.6 records. Finals and revisions are at most 0.4 by the table above, and the rest has not been traced.

## Not built

| option | why not |
|---|---|
| Revisions as differences between nodes | By their JSON, 40% of a revision's rows are new or changed. So it saves at most 2.5 times, and every hop would have to keep each follower's last version |
| A lane and a decoding job of their own for revisions | An answer has 2 MB of them and one window, which takes about 25 ms to decode |
| Paged finals on the urgent workers | They would queue with the leader's deltas on two threads, where the scans' pool has five |
| Merging the sets with the largest finals first | It would gain them about 0.3 s, by estimate, but a limit on the sets in hand lets slow ones hold up the others |

## What stood in the way then

The limit for that final is what its node must do alone: about 60 ns a row to print and 0.5 ns a byte to write, or 0.15 s on a worker beside 0.2 s on the loop. The worker takes about 0.6 s, since it also decodes, sorts, copies and digests each row, in sequence.

**On the machines it is far slower, and I had guessed 1.5 to 2 s.** The largest view's two subscribers shared a node with the slowest merger. Until 120 s no final took a subscriber's node more than 0.9 s.
From then on, at about 0.6M rows, two of each edge took that node 1.2 to 3.4 s. By their size they had just begun to come in pages. At 2.6M rows they would miss the 5 s by themselves.
Two causes are likely, and neither was tested: each subscriber fetches and renders its pages by itself, and does so on the niced workers, which also scan slices. Sharing a `PageReader` among the subscribers that keep up is the next step.

**A window that comes in pages has no revisions.** So those six views cannot meet a promise of one every 30 s.

By scaling the bench, a merger of 8 shards needs about 2 GB for these sets after ten minutes, which is all that a node of 6 GiB has for views. That load wants 16 shards.

## Sharing, and fewer bytes

`bench/large_finals.py` has a final of 2.6M rows and 336 MB, with two subscribers on one of eight nodes. All shared four cores of a busy host, with no TLS. Each figure is the median of five finals, in each of three alternating runs.

| | before | shared pages, and JSON in several jobs | and gzip |
|---|---|---|---|
| From the seal to the last byte, s | 0.87, 0.80, 1.11 | 0.66, 0.67, 0.75 | 0.73, 0.89, 0.85 |
| The node's workers, CPU-s | 0.64, 0.63, 0.67 | 0.33, 0.34, 0.34 | 0.59, 0.60, 0.62 |
| Its event loop, CPU-s | 0.23, 0.22, 0.24 | 0.23, 0.22, 0.22 | 0.05, 0.05, 0.06 |
| MB to each subscriber | 336 | 336 | 34 |

A small view on that node took 0.06 s throughout. The middle column also has pages that are encoded as they are published, and a final's priority. We did not time those apart, and the host had no idle cores to show the jobs' overlap.

**On one host gzip gains nothing, and we first overlooked the bytes.** On the machines, 100 MB a second cost about two cores, both ends counted. That view's two subscribers needed 185 MB a second through one machine of two.

| way to fewer bytes | MB a second on a core, and ratio | verdict |
|---|---|---|
| gzip by ISA-L, level 1 | 1,200 and 10. On messages of 4 kB, 320 and 8 | Taken. Every client has it, and flushed pieces make one stream |
| The same, level 0 | 1,200 and 7.7 | No quicker |
| zstd, level 1 | 800 and 12 | Shared pieces would have to be frames of their own, and we did not trust every client with many |
| Rows as arrays, without the window's columns | About 5, by counting bytes | Not built. It is a second format, and no client would get it unasked |

**Large views pass by the combiner.** With 1.7 subscribers to a view, a combiner seldom saves a copy. We first meant to send large pieces by reference, but a revision could then be gone before it was fetched. Following the mergers needs no new message.

On the machines, with all of this, `--gzip`, 32 shards and the mergers' own changes:

| | before | after |
|---|--:|--:|
| Results between nodes, with pages, MB a second | 138, at 100 to 200 s | 116, at 380 to 470 s, when results are larger |
| The largest view's final on its node, soon after it began to come in pages | 2.2 to 6.1 s, and it fell behind for good | About 1 s |
| The same after 350 to 470 s | | 1.7 to 3.1 s |
| Finals that took a subscriber's node over 1.5 s | | 147 of 80,422, also counting a zone's loss |

**The largest view still misses the 1.5 s that it has.** Its node was also a merger, and used 0.8 to 1.1 of its two cores beside the tunnel. A row takes about 230 ns of workers here, of which printing and deflating are about 100 each, and the machines are up to twice as slow.
A deflater that knew which text repeats from row to row might save 70 ns. We did not build it. Nothing moves a subscriber away from a busy node.

## A new view with a group for every meter

The alarm on silent meters was created over 59M stored records of 30M meters, on six nodes of 7 GiB that shared four cores of a busy host. Each row is one run, until the subscriber's node had the first final.

| | s | records scanned | cells sent to mergers | growth of the nodes' peak memory |
|---|--:|--:|--:|--:|
| Before | 10.2 | 133M | 243M | 9.9 GB |
| Leaders pack a large set after each partition | 8.3 | 74M | 243M | 6.6 GB |
| And a merger that refuses an answer asks for shards at once | 9.3 | 59M | 118M | 5.8 GB |

The last run shared its cores with merges, and had 2.8 CPU-seconds of them against 0.4 and 0.7. So trust the counts. A run with 89M records, before sets had widths, took 25 s and scanned 450M.
The case that took 39 s had 210M records and a live load. The disk had no room for it, so **it is not shown to take 10 s.** Over a third of the time is in growing and probing tables of groups. The limit is about 2 CPU-seconds to read the records, where this takes 30.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Following

A combiner has a copy of each shard's log, and joins a window when all have passed it. It follows a view only at the shards that hold it, and any merger tells it which those are.
It lists all its views once a second. In between, a request lists only those of which it has just had news.

In a cluster with branches, a node first follows each view at its branch's combiner. If one answer has over 256 KiB of a view that several shards hold, the node follows that view at the mergers from then on.
So large results cross the network once, and hold up no other view at the combiner. Above 128 leaders, every view stays with the combiner, or each merger would have a link to every node.

A subscriber's node decodes a large result in a job of its own. Each turn of its event loop wakes or writes to a few dozen subscribers, at most 256, and each takes at most 4 MiB at a time. So acknowledgements do not wait for thousands.

### Large windows

A window that is [too large to send at once](../docs/internals/view-limits.md#limits) travels in **pages**, which its merger encodes as it publishes it. The subscriber's node fetches them from the mergers, and merges a page of every shard in each step.
It does so once for all its subscribers, a step ahead of the fastest, and at a final's priority. One that falls far behind fetches the pages again for itself. Several workers make the JSON, 32,768 rows to a job.

A revision of such a window costs as much as a final. So a view's large open windows take turns: the one at each 15 s of event time is revised, and again after 18 s if it is still the newest.
The subscriber's node fetches all its pages, and sends the rows that differ as usual. If a final is near, it waits for that first.

| exception | what happens |
|---|---|
| The node has no room for four times its rows | That revision is skipped |
| A subscriber has yet to be sent some final | It skips revisions, as always |
| The cluster is not [finalized](../docs/guide/operations.md#upgrading) | Such windows have no revisions |

### Compression

For subscribers that accept gzip, the worker that prints a message of 2 KiB or more also deflates it, apart from its last members. Those blocks refer to nothing before them, so every such subscriber's stream can share them (`format/gzip`).
The rest goes into the stream as it is. That costs about 100 ns a row, and saves nine tenths of the bytes.
