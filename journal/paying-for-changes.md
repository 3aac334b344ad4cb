# Paying for changes

**The rule:** a change costs what it touches, or is paid for before it is acknowledged.

## A late batch

The change logs keep a thirty-second of `--memory`, and a busy table's sets pull every 10 to 12 s. A batch that is saved in 3 s overflows them, and all its time is then read again.

| option | why not, or why |
|---|---|
| Larger logs, or reading the rows back from the Raft log | A final would still wait for the scan of the whole batch, which grows without bound |
| Leaders note the positions of each pull | It needs a lease for each set and shard, and nothing tells a merger to come sooner. The batch would stand still for up to 12 s |
| The clock issues a restatement at once | Each one makes subscribers' work, and it spaces wide ones on purpose |
| **Leaders ask the mergers, only once their logs fill** | Chosen. It costs nothing otherwise, and the merger knows which sets are suspended or gone |

The writes wait in the admission queue, where their memory is counted. They leave their feed's line, since unnamed writes of one sender share a line with its live rows.

Three nodes of one core and 1 GiB, 450 views, 3.4M late readings, on a host that was busy with other work. Each figure is one run.

| | before | after |
|---|--:|--:|
| Latest first final | 13.1 s | 2.4 s |
| Stored records scanned in 45 s, beside 1.8M new ones | 444M | 2M |
| Cores in use over those 45 s | 2.14 | 0.81 |

The cost is that such a batch is acknowledged only as fast as the views take it in.
