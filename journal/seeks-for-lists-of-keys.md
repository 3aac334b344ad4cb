# Seeks for lists of keys

A list of 1,000 meters was slower than reading a whole week: 31 s against 2.7 s. Storage got only its least and greatest value, and each row was then
binary-searched, at 22 ns. Bounds with lists of values help, but do not say which values go together. Every partition would seek all the meters, and a
list of `(meter, ts)` would seek each meter in every file.

So a fragment carries the keys as rows. Each partition keeps those that hash to it, and each component those of its time. A list of pairs also
drops the other rows of a block by their hashes, and `IN` searches once for each run of equal values.

These are milliseconds of CPU over 39M records of 3,000 meters in three partitions: the median of seven alternating runs. "Before" also lacks bounds with lists
of values, and the gains of the single changes were not measured apart.

| Query | Before | After |
|---|--:|--:|
| 30 meters | 223 | 44 |
| 1,000 meters | 741 | 284 |
| `(meter_id, ts) IN` a list of 1,013 pairs | 15,054 | 765 |
| A join with a table of those pairs | 1,201 | 95 |
| `IN` a subquery with those pairs | 1,423 | 108 |

A written list of pairs is still evaluated as an `OR` of 1,013 terms for each block. Turning it into a join should close that gap.

The first version took a join whose other side is read inside each partition for one with no rows, and sought nothing. The test of large queries caught it.
