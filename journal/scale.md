# Large clusters

The plan was 8, 80 and 1,000 machines. None could be had: three requests, for 11, 10 and 4 machines, were refused for lack of
capacity. So everything in `docs/scale.md` is processes on one overloaded host at a tenth of the utility's rate or less. It has no real
network, no power loss and no peak rate, and the target for scale is not shown.

## Lingering by the wrong rate

The first run on 80 nodes was right, but took 11 cores for 150,000 records/s. Leaders waited before proposing in proportion to the rows a
second that their own node received. In a large cluster each node gets few rows in many requests, so it proposed for nearly every
request. The wait now follows the size of the senders' whole batches.

| 80 nodes, 150,000 records/s | before | after |
|---|---|---|
| Records per CPU-second | 13,400 | 37,500 |
| Syncs a node a second | 75 | 42 |
| Messages that a node sends a second | 910 | 550 |
| The host's load | 40 | 90 to 110 |

One run each, with other changes between them. The heavier load also makes batches larger, so not all of the gain is the change's.

## What is left

The cost still grows with the cluster at a fixed rate of records: 1.4, 3.9 and 8.4 cores for 8, 80 and 200 nodes. Every feed sends to
every node. Feeds that hand their rows to a few relays, which fill larger messages, would bound that; this was not built. Nor was a tree of
mergers: windows took under 4% of the CPU at each size, but that is with 2,100 feeders, a tenth of the utility's.

The 3.3 s acknowledgement while replicas moved to new nodes was not explained. The host's load alone could have caused it.
