# Mergers stay, and a table spreads in one step

## The problem

In [a run on 80 machines](where-the-time-goes.md) that collapsed after four minutes, 26 nodes had merged the 16 shards, with no fault. A shard's leader followed its home partition's, and the balancer moved about three of those every 10 s.
Each new merger was 10 to 30 s behind the others, and every final waited for it. We had blamed the closing of an hour, which came at the same time.

The table's sets also spread one by one, between seconds 7 and 29, some of them in two steps. Every write needs every partition, so each round held up all of them.
And after a slowdown of 35 s, leaders stayed spread for ten minutes, which cost a third more.

## Options

| option | why it was taken or left |
|---|---|
| Move a merger last, as before | A busy node soon had nothing else to give, and its home partition could be a hot key's |
| The balancer names the shard's own placement whenever its home only changes leaders | Taken. The catalog's rule is as it was, so keepers of 0.5.1 reach the same state |
| Never move a merger | A machine that is really slow would delay all finals for good. So it moves once its node leads nothing and stays full, to a node that is half as busy |
| Count the views' need before the first slice has been scanned | Not built. It gains about 2 s of the 25 by which slices lead the seal |
| When one set spreads, spread those that are nearly as busy too, and each wholly | Taken |
| Return after a minute, always | A load that comes and goes would move leaders for ever. So the second time they stay for ten minutes |

Our first version kept that count for each partition. The second slowdown then moved other partitions, which returned at once. It is now kept for the nodes.

## What it gained

One run of 250 s, with 16 shards and these changes alone, on other machines than the run before.

| | before | after |
|---|--:|--:|
| Takeovers of over 0.1 s in the first 30 s | 75, over 22 s | 30, of which 28 within the first 10 s |
| Mergers that moved under load | About 10 | 2, and one more after a node was cut off |
| The last merger had published, after the watermark: typical, and the worst | 5.5 s and 11.9 s | 3.5 s and 8.0 s |
| Scans of a record after the hour had closed | Over 20 | 1.0 |

One of those two had been over 60% busy with subscribers' JSON, so a merger's node must now be over 85%. We did not trace the other. Evening out stored bytes moved replicas in that run, and would take a shard along, so it now prefers partitions that are no shard's home.
About 45 later moves remained, several of them back and forth among three nodes that were all nearly busy. Such a move must now leave its target under 70% of its source's load, where it was 85%.

The earlier return has a unit test, and was not timed on real nodes.

## Replicas that moved for nothing

In the next run, nodes sent 11 GB of snapshots in three and a half minutes with no fault, among a dozen sets. 80 nodes do not hold a table's replicas evenly in each zone, so some node always has room for one more.
Sizes are up to a minute old, and the table was three minutes old. So by our reading of the code, that node always looked light enough, took a replica, and left the room to the giver. We did not log the moves' reasons.
A difference now counts only beyond twice what the lighter node's replicas grew between their last two reports. A larger fixed threshold would have stopped real moves among a few small tables too.
