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
