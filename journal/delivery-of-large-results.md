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

## What stands in the way

The limit for that final is what its node must do alone: about 60 ns a row to print and 0.5 ns a byte to write, or 0.15 s on a worker beside 0.2 s on the loop. The worker takes about 0.6 s, since it also decodes, sorts, copies and digests each row, in sequence.

**On the machines it is far slower, and I had guessed 1.5 to 2 s.** The largest view's two subscribers shared a node with the slowest merger. Until 120 s no final took a subscriber's node more than 0.9 s.
From then on, at about 0.6M rows, two of each edge took that node 1.2 to 3.4 s. By their size they had just begun to come in pages. At 2.6M rows they would miss the 5 s by themselves.
Two causes are likely, and neither was tested: each subscriber fetches and renders its pages by itself, and does so on the niced workers, which also scan slices. Sharing a `PageReader` among the subscribers that keep up is the next step.

**A window that comes in pages has no revisions.** So those six views cannot meet a promise of one every 30 s.

By scaling the bench, a merger of 8 shards needs about 2 GB for these sets after ten minutes, which is all that a node of 6 GiB has for views. That load wants 16 shards.
