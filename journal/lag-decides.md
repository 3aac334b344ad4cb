# Lag decides who keeps a role

## The problem

The balancer knew only processor time. A leader that its host stopped for 0.45 s of each 0.49 called itself 6% busy, kept every role, and made finals 49 s late in 90 s. A leader behind a line of 1 MB/s called itself 3% busy, and a feed of 60,000 readings a second fell 59 s behind in 75 s.

## Options

| option | verdict |
|---|---|
| Mergers name the leader that answers last, again and again | Not built. Somebody is always last, so it needs a measure of how late as well. Gatherers hide their branches' leaders, and nobody would judge the mergers or a table without views |
| Count a merger as full whenever its finals are late | Not built. One slow leader makes every merger late, and all would move |
| **Each node judges by the clock what only it can be blamed for** | Chosen |

A node lags while, for most of the last few seconds:

- its event loop could not be woken when a timer was due;
- most of the pane sets that it works on were behind (one alone is dear, and would be so anywhere);
- most of the groups that it leads had an entry uncommitted for a second, or most of those that it follows lacked one that the leader had committed a second before;
- or messages were in mid-transfer for 40% of the time, with at least two peers. A sound node has that with the slow one alone.

After 6 s of such reports it counts as full, and hands over all that its followers have room for. A node that lags is given nothing. Its merger moves only if finals are late there too, since a slow disk makes a follower lag and delays no final. If all nodes lag, nothing moves.

## What each step gained

These are single runs on three nodes with a core each, on a host that was busy compiling.

| | the node that is stopped by turns: latest final | the slow line: feed behind after 50 s |
|---|--:|--:|
| Before | 49 s, and growing | 44 s |
| The loop, sets and entries; 8 s of reports; a merger must be late throughout | 8.3 s | 44 s |
| 6 s of reports; a merger must be late now | 1.5 s | Not run |
| Transfers, at 60% | | 46 s |
| Small partitions are watched, if together they take 50 kB/s | | 44 s, and the first move then |
| Transfers, at 40% | | 0 s. Two thirds moved at about 14 s, and the rest at about 42 s |

## Wrong guesses

We expected entries to take over a second behind a slow line. With a sender that waits for its answers they do not: the rows wait on their way in, and each entry leaves as it comes.

The next version saw nothing either. The slow line had cut each of 18 partitions to 17 kB/s, under the 20 from which a partition was reported at all. So the fault hid the table from the balancer.

The second step of the last run came late because the forecast took a node that had shed two thirds for a third as busy. It now counts as full until it leads nothing.

## What is left

A slow machine that is only a gatherer, relay or combiner loses that role with its partitions, and not before. A node that only follows and is far away does not lag, since its entries are late but not behind what it has heard.
