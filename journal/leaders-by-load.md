# Leadership by load

**Problem.** On 36 machines whose speeds differed by up to a factor of two, 27M of 42M records a second got through while the median server had a third of its cores idle. Every request needs every leader, and leaders were spread by count.

| option | |
|---|---|
| A busy leader hands over by itself | Routing, heirs and mergers go by the catalog's first replica, which would take it back. Not built |
| The catalog marks a node as slow | It needs a rule for ending that, and the node looks sound once it leads nothing. Not built |
| The catalog's leader forecasts each node's load from its cost for each byte | Chosen. Nothing is stored, and the same forecast holds back a return |

Leaving at 60% and returning under 30% leaves room for a forecast that is off by a factor of two.

**Measured** once, at 2M records a second on three nodes. One was confined to a core with three spinning processes. Its four partitions left within 8 s, and nothing moved in the next 40.
Acknowledgements' p99 was 0.7 s during the move, and 50 to 80 ms after it. The peak was not measured. Replicas do not move for load, so a set with one node at a quarter of its speed keeps at most 75% (calculated).

Load also spreads the leaders of a table that starts with [one for each set](gathered-leaders.md).

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Placement

In order of importance:

1. Only active nodes hold replicas.
2. A partition's three replicas are in different zones. So with three zones each holds a whole copy, and they should
   be of a size. With two zones, losing one can take a majority.
3. Each table's replicas are spread evenly by count. So are its leaders, if it was given `partitions`. Otherwise each set of three nodes has one leader, which costs less.
4. Partitions share the same few sets of nodes. In a new table on a multiple of three nodes, each has two peers.
5. Replicas that do not divide evenly, as in a table with few partitions, go to the nodes that store least. One moves
   when two nodes of a zone differ by over a fifth and over 256 MiB. Sizes are looked at once a minute, and a difference that a minute or two of growth could explain does not count.

**Leadership follows load.** A leader does several times a follower's work. A node that has been over 60% busy for 20 s hands partitions to followers that would be less busy. One that leads for its whole set does so at once, since a move holds up writes for longer the later it comes. The table's other such leaders that are over 45% busy spread in the same step.
That also relieves a machine that is slow, or that shares its processors. The metric `busy_percent` is the greatest of three shares of time: the event loop works or waits for a processor,
[flushes are behind](../docs/internals/replication.md#pacing), or the processors serve writes and finals. The last is counted one and a half times, since a follower takes on half of a failed leader's work.
Views count only as if they scanned each saved record once, so catching up moves no leader. A partition stays with its new leader for at least 20 s, or a minute if load has moved it twice. It returns once the old one would be under 30% busy, but after ten minutes at the earliest if load has moved it twice.
A merger stays where it is while partitions come and go. It moves only if its node stays over 85% busy when it leads none.
A node that leads most of its set's partitions also hands some over once it leads 20 MB a second, about a million records, so that a failover stays short. Replicas do not move for load.

A node sends or receives two replicas at a time. A move that waits for a leader, for disk space or for a dead node is not one of the two.
