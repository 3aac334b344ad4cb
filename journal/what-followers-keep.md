# What followers keep

**Problem.** A follower never reads its records until it leads, yet it pays for them twice. The heir holds 50 seconds of entries in memory, which is 240 of a node's
745 MB under the full fleet. And both followers copy every flushed component, 30 bytes a record, only to delete it ten minutes later. Switches that broke failover had
put the gain from dropping both at 13 to 15% of all CPU. The price is the takeover, which had only been estimated.

## The three sides

Commit 992422b has all three, chosen by `MILLRACE_FOLLOWERS`. The next commit removes the switch.

| side | in memory | copied | a new leader must |
|---|---|---|---|
| Heir (the default) | One follower holds the unflushed entries | Every component | Decode what it holds |
| `log` | Nothing | Every component | Read 50 s of entries back from the shared log, and decode them |
| `merged` | Nothing | A manifest only when it has a new merged component, with the few flushed ones beside that | Read back and decode all since the last merge, and flush it again |

`merged` also lifts the log's limit of 4 GiB and its patience of a minute, or followers would be made to flush for themselves. A bucket of the full fleet is 10 GB of log on each node.

## Measured

`millrace bench grid --seconds 58 --speed 2 --server-cores 3 --kill-node-at 50 --sample-every 20`: 3M records/s on six nodes that share three cores of an otherwise idle
32-core EPYC guest. That keeps those cores about half busy. **One run each,** in this order, and all were right.

| | heir | `log` | `merged` |
|---|--:|--:|--:|
| Server CPU from 24 to 49 s, ns a record | 461 | 479 | 443 |
| Records per CPU-second, with the takeover | 2.03M | 2.05M | 2.06M |
| Memory of all nodes before the kill, GB | 7.6 | 6.2 | 6.0 |
| Bytes written a record | 113 | 113 | 92 |
| Entries read back | 0 | 8,087 | 17,525 |
| **Slowest acknowledgement, s** | **1.21** | **1.34** | **3.19** |
| Longest time with no request completed, s | 0.89 | 0.99 | 2.75 |
| Slowest final from its window's end plus lateness, s | 1.58 | 1.83 | 4.24 |

## Why the heir stays

`merged` misses the 2 s in which writes must resume, and it was flattered: the kill came 70 s of event time into a bucket. The takeover grows with the log, so late in a bucket it would be
about eight times the work (calculated). It saved 4% of the CPU, which is no more than `log` differed in the other direction by chance. **The guess of 13 to 15% was wrong,** partly
because the heir had already taken some of it. By profile, the copies of flushes and their files are about 55 ns a record.

`log` is the close one. It saves a fifth of the memory and cost only 0.1 s here. But each entry is a read of its own, about 4,000 for each of the two nodes that took over, and this disk
answers them quickly. One that gives 3,000 reads a second would add over a second (calculated), to the second that it takes to notice a hang. So the heir holds its entries while there is memory to spare, and
falls back on the log when there is not, which gives `log`'s saving just when it matters.

Not tried: copying flushes to the heir alone. The other follower wins an election whenever its log is longer, and would then have `merged`'s takeover.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Followers copy their leader

On becoming leader it has a worker decode the entries that are left: about the table's lateness plus 20 seconds. Only the **heir** holds those in
memory. That is the first follower, in the order of the partition's replicas, that can be reached, and so the one that stands for election first. A leader's
followers take turns at it, from one partition to the next. The other follower reads the entries back from its log if it has to lead or flush, and so does an heir
that was short of memory: it holds no more once three quarters of the share above are used, and frees them before anything is flushed for room.
`lsm_entries_reread_total` counts them. If they do not fit, as when the old leader had more memory, the new one flushes as it decodes them, and
leads that much later.

A follower whose log needs the room asks its leader to flush, and waits for as long as the leader is at work on that. It flushes for itself if it has no leader,
if its copies fail, or if the leader is still filling the slices in question. It goes back to copying later. `lsm_follower_flushes_total` counts those flushes.
