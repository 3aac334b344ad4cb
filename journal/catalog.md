# The catalog and placement

## Spreading changes

Every node needs each change within a moment, and the leader must know which nodes are alive. Three ways were
weighed, by counting:

- A waiting request from each node. Calls are pinged for as long as they wait, 2.5 times a second, which is 2,500
  pings a second at the leader of 1,000 nodes.
- A tree. Nothing is central, but a dead inner node delays its whole subtree, and a new table is unusable until its
  replicas hear of it.
- The leader sends each change to all, and nodes call in at a pace that falls with their number.

The last was built. It costs the leader one message per node per round of changes, with a pause of 0.1 ms per node
between rounds, and about 50 calls a second. The same call serves as heartbeat, as repair of a missed change, as
joining, and as the barrier before a statement.

In the simulation (`MILLRACE_NODES=1000 node_test --gtest_filter='Scale*'`), messages that an idle node sends a second:

| nodes | no table: median, busiest | a table of default size: median, busiest |
|---|---|---|
| 9 | 1.2, 33 | 27, 42 |
| 1,000 | 0.1, 157 | 20, 4,011 |

Without a table the busiest is the catalog's leader. With one it is the table clock's leader, which every node keeps a
request waiting at: that is the one load here that grows with the cluster. The barrier is not spread either: every
statement that calls `sync()` reaches the catalog's leader, though those of one node share a call.

## What is logged

Placement is computed by the leader and logged as a result. Computing it while applying would have been shorter, but
then no release could change the algorithm, and it could not avoid nodes that only the leader knows to be silent.

The first state is logged too, although `init` gives it to every founder. Otherwise a wiped replica could not be
rebuilt from the log.

A node writes its copy before it acts on a change to tables, nodes or users. Views are written up to half a second
later: the copy is one file, and 600 views created in a row would rewrite it 600 times.

## Placement

One local search serves new tables, joins, drains and replacements: leave inactive nodes, spread over zones, even out
replicas, even out leaders. New tables start from disjoint triples.

The first version dealt the last partitions to the sets in order. For 64 partitions on 6 nodes that gave one triple 33
and the other 31, the search evened that out across triples, and nodes had 4 peers instead of 2. The remainder now
goes to the set that holds least.

## The secret

Deriving a certificate authority from the secret gives one mechanism for three needs: nodes know each other, clients
know nodes, and a wiped node needs nothing but the file. TLS with a pre-shared key would have served only the first.
The price is that the public key lets anyone test guesses at the secret offline, hence the slow derivation and the
minimum length.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Copies of the catalog

Reading a table or its views needs one of its partitions to confirm that the copy has their current definitions and [rights](../docs/guide/access.md#taking-access-away).
A login needs that of any table on which its user has a right.

Each node calls the catalog's leader once a second; in clusters of over 50 nodes less often, so that the leader
gets about 50 calls a second. Changes go out to every node at once: above 32 nodes, through a tree of two levels.
