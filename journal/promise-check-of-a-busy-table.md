# The promise check of a busy table

[The first check of slices and deltas](checking-the-new-panes.md) had one busy run, and no retention. Since then several slices are under way at once, and large finals are fetched a step ahead. So somebody who wrote none of that recorded what clients of real nodes send and get, and judged it by the promises.

## What was checked

| promise | how |
|---|---|
| No saved record is lost, and each counts once | Reads of the table, and every window, against a model |
| A final equals a recomputation, and none comes early, twice or out of order | Up to four subscribers of each view, with each `emit`, some of which move by cursor |
| Changes reach subscribers and publications | At the end, every subscriber's and webhook's copy must equal the model |
| A read sees what was acknowledged | A reader on each node |
| An erased record leaves every view, but for saved windows that have lost their records | The model, also under retention |
| A revision counts nothing twice | It must lie within what was sent |

One table had versions, a colocated and a small dimension, and 15 views: sliding, filtered, ranked, joined, saved and stacked. One had a row for each meter. A flood of 30,000 records a second made it busy, and 4% of those straggled by up to the watermark's lag. Three more clients sent late records, versions, updates, deletions, erasures and changes of dimensions into the flood's groups, mostly between the seal and the read mark.

| run | what was special | faults | windows judged | wrong |
|---|---|---|---|---|
| 1 | A lag of 12 s | 5 kills, 2 pauses, 4 wiped disks | 21,500 | 0 |
| 2 | A retention of 30 s, 75 erasures, and only the five views that outlive the records | 3 kills, 3 pauses, 4 cuts, 4 steps of old disks | 8,000 | 0 |
| 3 | 45,000 records a second, changes that are taken back, views that are made and replaced | 2 kills, 7 pauses, a cut, a node added and one drained, 4 steps of old disks | 39,400 | 0 |
| 4 | Nodes of 256 MiB, on which a pane set was suspended, and a lag of 25 s | 13 cuts, 5 pauses of one or two, 2 kills, 2 steps of old disks | 24,800 | 0 |
| 5 | 300,000 rows in a window on nodes of 384 MiB, which is too large to be sent at once | 4 kills, 3 pauses, 4 cuts | 16,000 | 0 |

An old disk takes two steps: one copies it, and the next puts the copy back. The checker noticed a count that was lowered by one in the largest view, and in a sliding one.
In the first four runs, seven of 2,416 timed finals took over 5 s, and at most 8.5 s. All were of the view with 120,000 rows, when the run's end closed several of its windows at once, and its subscribers shared one Python process. Whose time that was is not known.
In the fifth, seven finals of that view took 5 to 51 s, and no other view's took over 5 s. Pane sets were suspended twice, and the four cores also ran seeds, so the promise excuses that. But three whole restated windows reached a subscriber before an overdue final did, and it is open whether that final waited for them.

The project's own fault run passed for 120 s on five nodes with the fixes below. It is the only one here that sends and exports Parquet. It is not busy.

## A leader and a merger fail under the utility's load

Each run had the 600 views of `bench grid`, on a host that other work kept busy. Every checked window was right. The delay runs from when the feeds were due to close a window, so it includes their wait for the failover.

| records a second | nodes | fault | slowest final |
|---|---|---|---|
| 50,000 | 6 | A follower and a merger were each killed, paused and cut off | 1.4 s |
| 500,000 | 9 | A leader, and then a merger, was killed just before a final | 1.7 s |
| 500,000 | 9 | The same, paused | 2.6 s |
| 1,500,000 | 9 | A leader was cut off just before a final | 3.1 s |
| 1,500,000 | 9 | The same for the first node, which merges in this layout | 3.8 s |

On six nodes every leader is also a merger, so the first run's faults that were meant for leaders hit followers. Kills and pauses were not run at the full rate, and nothing at 60% of the peak.

## What was mended

- [A saved window changed after its subscribers' last read](bugs/frozen-1-head-lands-after-the-cutoff.md). That had been a suspicion. Four ways of stopping the saver showed nothing, and only a delay of its write did.
- [A writer that nobody hears](bugs/holds-2-writer-cut-off-from-the-clock.md) is now named by its partitions.
- [The last part of a long Kafka message](bugs/erasure-misses-the-rest-of-a-long-row.md) from 0.5.1 is now erased.

One seed had logged an unexpected error in `dimension_copies`. In 50 seeds there were twelve such lines, all `58030` or `XX001`: the simulator had made the dimension's leader fail a read, or had damaged its file. The node keeps its old copy, counts as behind, and asks again. So that is the log doing its job.

The scripts of 24 earlier bugs were run again, and 23 passed. The other needs a total that keeps an erased share, which 0.6 no longer has. Its view, subscriber and webhook agreed.

## What it did not reach

Schemas, Kafka, backups, accepted losses and upgrades were not combined with a busy table. No run had gatherers or combiners, or more than one host.
