# Tables that rest

**Problem.** A thousand idle tables of 24 replicas a node took a whole core and 720 MB. Raft's ticks, the scheduler of merges and the tables' clocks all visited every replica several times a second.

| option | |
|---|---|
| Groups that are fully asleep, with a message to wake them | One missed wake-up is a hang. Not built |
| A timer of idleness in each group | A shard's group is idle under a busy table, and must still fail over quickly. Not built |
| The table's clock decides, and groups at rest run the same protocol more slowly | Chosen. Whatever is overlooked is found at the next slow visit |

A clock that wakes forgets the nodes' reports, so it is in the state of a new leader, which was tested already. A node widens its idea of the cluster's time by any step of its own wall clock during a rest.

## Measured

A thousand tables with a retention, on three nodes. A hundred had 200 records. One run each.

| | replicas a table and node | CPU a node | memory | `INSERT` |
|---|--:|--:|--:|--:|
| Before | 24 | 100% | 720 MB | 0.3 to 2 s |
| Resting alone | 24 | 33 to 39% | 661 to 687 MiB | 3 to 5 s |
| And at most 64 groups are urged to persist at once | 6 | 1.3 to 1.8% | 166 to 193 MiB | 2 to 20 ms |

The second row was a surprise: the log urged all 48,000 trees at once, and their followers polled while they waited. The last row has fewer replicas too, so it does not show that mend by itself.
After a node was killed there, the first insert took 0.2 s. Health returned 2.2 s after its restart, and memory was then up to 261 MiB.

**Memory is hardly better.** An empty replica takes about 17 KiB, and half of that is its two trees. Making those at their first row was not built. So 150 MB is missed with 6 partitions, and far missed with the default of 64.
`CREATE TABLE` refuses what would not fit. Tables with materialized views do not rest.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Tables that rest

A table **rests** about eight seconds after it was last read or written. It does not if it has a materialized view, `idle_advance`, a partition without a leader, or records that expire within two minutes.

| | awake | at rest |
|---|---|---|
| The table's clock | Has a round twice a second | Only logs the time, every 200 s |
| Each node reports to that clock | Twice a second | Once a minute |
| A leader speaks to its followers | Every second | Every 30 s |
| A replica is ticked | Every 100 ms | Every 8 s |

A request, or a change of leader, wakes the table on that node. Its report wakes the clock, which wakes the other nodes. A failed node is noticed as soon as ever, since heartbeats go on.
Likewise, the scheduler of flushes and merges looks at a tree without work only once a minute.
