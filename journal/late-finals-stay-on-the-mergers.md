# Late finals stay on the mergers

**Problem.** On 80 machines, with 12M records a second, 1,200 views and 16 shards, finals were 20 s late from 200 s on. From 240 s, subscribers' nodes computed windows from the table, at over 20 scans of each record, until views were suspended.
[We had not traced why](where-the-time-goes.md), and had blamed the hour that closed.

## The trace

| seconds | what the logs and counters show |
|---|---|
| 150, 200, 220 | One shard's merger moved three times, with its partition's leader. The last successor stayed 25 to 30 s behind the other 15 shards |
| 220 | Five nodes began 56 reads of history. None needed the table |
| 250 to 270 | 55 nodes began 828 such reads, and 148 were computed from the table. Scans went from 12M records a second to 400M |

So the hour had no part in it. By the code, a combiner took every final that the punctual shards had. It dropped them beyond 4 MB a view and shard, and all of them once memory was short. Its log then skipped those windows.
Mergers keep panes for 20 s after their last window, and longer only while half their memory is free, so the punctual shards no longer had them either. No counter told which of the two limits dropped them.

## Options

| option | verdict |
|---|---|
| Let combiners keep more | Not built. Finals are 42 MB a second, and each of eight combiners would hold its share of them, beside being a leader |
| Hold the punctual shards back | Not built. Leaders keep slices for a minute, so one late shard would soon have all sixteen scanned again |
| Keep panes for longer, by a constant | Not built. Any constant is too short for some lag, and a set of 10 s windows pays for it all the time |
| Restart a merger's log for a follower that is behind | Not built. One resumed subscriber would delay all the others |
| **Followers say how far their subscribers are, and take only what they can join** | Taken. [How it works](../docs/internals/delivery.md#a-late-final-still-comes-from-the-mergers) |

`LaggingShard` stalls one of eight mergers for 100 s, on nodes of 24 MiB. The old code computed windows from the table 104 times, and 94 times if another merger died meanwhile. Now there is no read of history at all.
Our first version of that test had smaller finals, and the old code passed it.
A subscriber that reads nothing for 200 s, but says that it is reading, caused six computations from the table without the hold on panes, and none with it.

## On the machines again

In the next run, with 32 shards and much else changed, no window was computed from the table for 470 s, in which a merger's machine was cut off. Twelve reads of history came while sets were being widened.

**We had missed one way.** When a zone was cut off at 472 s, subscribers resumed on other nodes, and within seconds those computed 13 windows from the table, and 39 more in the next half minute.
A merger that lacked a partition told every reader to go to the table, since a query must not wait for good. That is our reading of the code, and a test shows that path. Subscribers now wait with the merger. The machines have not run that.

## What stands in the way

The hold is given up when the views' memory is nearly full, and a set that is suspended for its memory is still computed by each subscriber's node.
A shard without a merger still marks the revisions of all a combiner's views as `incomplete`, if it holds any of them.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### A late final still comes from the mergers

1. Every request says how far the subscribers behind it have been sent their finals. A subscriber counts for as long as it keeps reading.
2. Each log keeps the finals after that. The merger also keeps their panes unthinned, and its followers copy them.
3. A combiner whose copy has finals that it cannot join yet asks that merger for no more. They wait there, once for all combiners.
4. A subscriber that misses a final all the same, as after a failover, has the mergers assemble it from those panes. It waits for them if the set is behind or suspended for lack of processors, or if a partition is missing.

For example, one shard falls a minute behind. The combiner holds one answer from each of the others, whose mergers hold the rest. As the shard catches up, the combiner fetches and joins them.

| exception | what happens |
|---|---|
| A subscriber is over five minutes of event time behind, or has stopped reading | Nothing is kept for it beyond the usual 20 s of panes and the spare history |
| A view's waiting finals take an eighth of the views' memory, or all logs half | The oldest go, and are assembled again |
| Seven eighths of the views' memory are in use, or one set has half of that | The panes go, since a set that is suspended would cost more scans |
| The set is suspended for lack of memory | It has no panes, so its windows are computed from the table |
