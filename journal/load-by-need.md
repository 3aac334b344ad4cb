# Shards follow machines, and load counts what views need

## The problem

On 80 machines at 12M records a second, a default table [moved leaders 112 times in 130 s](where-the-time-goes.md), and its shards doubled as its leaders spread. Both came when it could least afford them.
On three nodes that were suddenly offered 7M records a second, leaders spread only after about five seconds.

- The number of shards followed the number of leaders.
- A node's load was the greater of its loop's and its workers', though both use the same two cores. So a leader with views counted as calm until it was full.
- Catching up counted as load. A timer of three minutes after each move hid that, and also kept a node that really was too busy from being relieved.
- Load was a mean over 4 s, which was reported and acted on once a second.

## Options

| option | |
|---|---|
| Weigh the bytes that a node leads by the number of views | 600 `grid` views cost 0.13 µs a record, and 1,200 `mixed` ones 1.6 µs or more, so the count says little. Not built |
| Spread every table that has views | A record costs 3.5 µs on one of 80 leaders, against 2.0 on one of 8. Not built |
| Scale the views' processor time by records saved over records scanned | Chosen. It is what the views would need if they kept up, so neither a backlog nor a burst shows in it. The timer is gone |
| 64 shards on 80 machines | A prototype's finals were up to 73 s late, against 28 s with 4 or 8, since each shard's pull was a scan and more messages |
| Report at once when the bytes led jump | A single large `COPY` would spread leaders for ten minutes. A loop that is 85% busy for half a second is the trigger instead |

## A first version moved more

With only those changes, 80 machines made 235 moves in 150 s. Each took 0.3 s at the median and 1.1 s at the 90th percentile, and every request needs every partition, so acknowledgements took up to 20 s.
The slices' scans ran in a class that the meter left out, so the sets spread late. After that, each burst of work or of stolen time made some node look busy beside its followers.
Now a leader of a whole set spreads it in one step, and any other node must be busy throughout 20 s.

## What it gained

One run each, on a host whose other cores were compiling: `bench grid --nodes 3 --queries 10 --speed 4.67 --seconds 9 --server-cores 12`, which offers 7M records a second.

| | saved in seconds 1, 2 and 3 | worst p99 of a second's acknowledgements |
|---|---|--:|
| Before | 1.0M, 1.9M, 5.4M, and behind to the end | 4.6 s |
| After | 5.2M, 7.2M, 6.5M | 0.77 s |

The host was too noisy to say how much of that is the change.
