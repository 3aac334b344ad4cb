# Widths of pane sets

**Problem.** On 80 machines with 12M records a second and 1,200 views, the 8 or 16 mergers were saturated and short of memory while the cluster was 40% idle.
More shards were no cure. Every set lived on every shard, so each shard added a part to every pane, and a piece to every final.

The fleet (`bench mixed`, seed 12) has 644 sets in 333 families. They take about 10 GB, and a slice brings them about 800 MB. A few sets have most of that.

## Options

| option | parts | verdict |
|---|---|---|
| Every set on every shard | 5,264 on 8 shards, 10,528 on 16 | As it was |
| A set is whole, or on all 32 shards | about 8,000 | Not built. The medium sets make the parts |
| A width for each family | 2,657 to 3,831 | Not built. One large set widens its small relatives |
| A place that follows from the definition alone | | Not built. No definition tells how many groups the data has |
| Widths in the catalog, or in the set's definition | | Not built. The first shard already logs the layout, and a set would change its id as it grew |
| Begin wide, and narrow later | | Not built. It joins panes that stand at different cuts |
| **Begin on one shard, and widen** | 1,300 to 1,500 on 32 shards | Taken. [How it works](../docs/internals/views.md#where-sets-live) |

The counts come from a model of the fleet's sizes. In it, with places by hash, the busiest of 32 shards has 1.48 times the mean work and 1.21 times the mean memory.
Halving the thresholds gives 1.34 and 1.13, for 2,162 parts. With 64 shards it is 1.81 and 1.46, so the default stops at 32.

A large `DISTINCT` could have had its value's hash as one more key. That is another set, which must read its window again. Dividing the states by value needs only the panes.

## On the machines

One run, on 80 two-core machines with default options, which also had the other changes of that time. The times are from before a zone was cut off.

| | measured | limit |
|---|---|---|
| From the last answer to publishing: median | 0.11 to 0.14 s | |
| 99th percentile | 0.4 to 0.67 s | |
| Worst | 1.13 s. About 1.6% of rounds took over 0.5 s | 0.5 s: **missed** |
| Memory for sets, on the least and most loaded merger | 123 and 224 MB early, 225 and 365 MB later | |
| The close of an hour | No stall | |
| The first final of a merger's successor | Published 3.6 s after the watermark | |

Mergers had about 11% of the profile's samples. After the zone's loss, rounds took up to 3.5 s.

## What widths broke

| fault | cause | remedy |
|---|---|---|
| 3.83 scans of each record, on 16 local nodes | New parts asked for the last three slices again | Leaders narrow the part that they have kept. 1.14 then, but on a smaller load with 5 widenings, not 23 |
| Finals 5 to 9.6 s late, from 45 to 70 s into the run | Each of 182 widenings still pulled about six slices, with their deltas | The open panes are handed over too |
| 23 of 32 mergers in one zone | Shards ignored zones | They are spread over zones |
| Suspended sets took minutes to catch up | Probably that each shard's backlog had its own scan: this was read from the code, not traced | Backlog pulls wait for each other. With eight sets in a test, 3.4 scans of their history instead of 5.7, live scans included |

The last three remedies have only run in the collapse below, which does not show whether they work.

## Not improved

In `merger_bench`, a fine cell still costs 110 to 140 ns to merge, and a result's row 60 to 85 ns. The limit of each is 15 ns.

| share of a merger | work |
|---|---|
| 24% | Unpacking |
| 23% | Joining panes and packing them again |
| 16% | Results, of which 7% is the numeric `avg` |
| 14% | Sliding |
| 14% | Merging `DISTINCT` |

[Leaving large packed panes unjoined at the seal](patches/large-panes-not-rejoined.patch) cut the bytes copied to followers from 6.62 to 6.30 a record. It saved no processor time, and was dropped.

## Limits

- A set never narrows, and is placed by a hash, not by load.
- A widening is logged up to 30 s late. If all nodes restart within that, the set reads its window again.
- Division by value through gatherers has run on machines, but has no test.

## A second run collapsed

It had those remedies, and no fault. One machine lost 45% of its time to its host. It was a merger, and got two partitions when the leaders spread, at 11 s.

| seconds | what the logs show |
|---|---|
| 14 to 85 | It took about 7 s for a slice at first, and 4 s later. One came every 4.2 s, and the median leader took 1 to 2 s. So every slice was up to 30 s late |
| 70 | The governor suspended 111 sets for its sake |
| 73, 85 | It handed on its partitions, once they had stayed for a minute. Both went to one node |
| 87 | The sets resumed. Leaders scanned 100M records a second, and finals fell 50 s behind |

A partition may now leave 20 s after its first move. That has a unit test, and had not run on machines.
Widening still costs pulls while slices lag, since a new part asks again for those that were under way. Leaders answered each slice 10,000 to 18,000 times instead of 2,560, and up to 31,000 times in the first run.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Where sets live

A table gets shards with its first view: one for every two machines, as a power of two, and at most 32. That is 2 on six nodes, 8 on twenty, and 32 on 64 or more.
Each lives on the nodes of one partition, so finals need no majority that the table does not. Only a table with fewer nodes than shards has some on others, and its finals then need those too.
The first shard's merger plans the pane sets, and logs that **layout** in its group. It plans a new view together with at most nine sets of its kind, and tells the replicas only of the sets that changed.

**A set lives on as many shards as its size needs.** Their number is its **width**, and each holds a **part** of its groups, by a hash of their keys. A set begins on one shard, which a hash of its id chooses.
Its merger has it widened, at least fourfold, once a part has 65,536 groups, gets 2 MiB in a slice, or will take 32 MiB when its longest window is full (`merging/widths`). A set never narrows.

1. The merger asks the first shard, which changes the layout and has all replicas fetch it.
2. Each new part copies the former part's panes from its merger, open ones included, and keeps its own groups. So no record is read again. If only a follower has them, leaders answer for the last slices from what they have scanned.
3. Combiners and readers learn the new shards from the old ones. They join only pieces of one width, so the view's finals wait for about a second.

A set that takes over views from another lives on the same shards, its **site**, and is widened with it. So each shard moves a view by itself, when its own part has caught up.

Whole groups are no help if a few have millions of distinct values. A set with up to 512 groups, whose bytes are mostly those of `count(DISTINCT ...)`, is divided **by value** when it is first widened.
Every part then has all the groups with all their other states, and the values that hash to it. The subscriber's node adds up the counts, and only then applies `HAVING` and makes the rows (`results/value_shares`).

| exception | what happens |
|---|---|
| The table has up to four shards | Every set begins on all of them, and is never divided by value. A set from before the cluster was finalized is on all shards however many there are |
| A part is too large for a leader's answer or a merger's memory | The set goes to all shards at once |
| Views are waiting for a new set | Their site is widened only after they have moved, unless it is short of memory |
| A set that is divided by value comes to have over 8,192 groups | It is divided by group instead, and reads one window's length of records again |
| A change reaches a window of such a set | Its subscribers read that window again, and the pieces must have exactly the same changes |
| A set is on all shards, and one part takes a sixteenth of `--memory` or has 4M groups | The table's shards double, up to one for each node or 128. That waits until finals are less than 5 s late, unless the set is suspended |
| Sets on different shards catch up at once | A leader lets their pulls wait up to 3 s for the backlog that it is reading, and then reads once for them all (`source/backlog_gate`) |
| The table gains machines | Its shards double until they are about the square root of twice their number. Sets keep their widths, and some move |
