# Joins as attributes

Readings name a meter and nothing else, so load by feeder needs a join. Views refused joins, and about twenty places plan, share, narrow, unroll or patch a view by its
expressions. Each of those was a chance to forget the join, and to give a wrong answer.

## How a plan holds a join

These were compared on paper. Only the last was built.

| option | |
|---|---|
| Stamp the feeder on each record as it is saved | Every frame would be packed again, a resend would conflict, and a backdated change would rewrite records |
| A list of joins in the plan, whose columns follow the table's | Two views number one column differently, so their expressions differ and they share nothing until they are renumbered. The pane set, its id, each narrowed copy and each unrolled layer must carry the list. A storage bound on column 9 would hit a stored column once the table gains one |
| **Each joined column is a call: dimension, column, time and keys** | Chosen. A record matches at most one row, so the call is a function of the record. Equal joins are equal expressions, and no stored or sent structure changed. No storage bound can be made of a call |

The price is that a chained join repeats the one before it inside each of its columns. The binder's limit on copied nodes bounds that.

The first draft wrote the dimension's id into the call. But a transaction's ids are drawn again at its commit, and a restore gives new ones, and the catalog cannot read plans.
So the stored call has a place in `ViewDef::dimensions`, and compiling puts the id in.

## How a scan sees them

Buckets and shared tasks are quick only on plain columns, and tasks are shared by comparing compiled expressions. So an attribute must become the same column in all of a table's sets, which are compiled at different times.

| option | |
|---|---|
| Number them for each scan | Every set would be compiled again for each scan |
| Number them by a hash, or from beyond the widest table | A page has a slot for every number up to its highest |
| **Stored columns take the even numbers, and attributes the lowest free odd one** | Chosen. The numbers stay small, and neither kind can run into the other |

## Keys that fail

`ON feeder = note::int` can fail, and the lookup is shared. Failing the scan would stop all views. Taking the key for NULL would hide an error that the same query raises.
So the lookup takes it for NULL, and each set computes such a key once more where it uses the join. The error then takes the usual way, to one pane of the views that want that record.

## Queries

`AS_OF` is first bound as what it means: the latest row of each key up to a time, as a lateral subquery. That is right for every join, but scans once for each distinct time.
A join on the whole key becomes one operator that only adds columns. An inner join is a filter after it, so pushdown needed one line. The binder puts it before `HOP`, so that a record is looked up once and panes are still aggregated first.

For rows that are not in the dimension's partitions, a lookup message to the leaders was considered. Seeking a list of keys already has retries, limits on memory and partial results, so the lookup runs that for each batch instead.
It decodes a block for each scattered key, so it is the slow path for millions of them.

## Changes

A change of a dimension is in the partition's change log as records removed and added. Passed to every pane set, it would make a view that joins nothing lose its maxima and read them again.
So each entry names its dimension, and a set that does not join that one skips it.

Erasure finds a roll-up's rows by a key that is the table's own column. `GROUP BY t.meter_id` was an attribute, and after a left join it escaped that. The binder now writes the record's own key there.

## Cost

Three nodes on four cores of a machine with a load of 90. There were 3M meters in scattered order, 3,000 feeders and one tumbling view. Each view was compared with one on a table that stores the same key.
The figures are processor time in ns a record, over six rounds each with consecutive and with sparse ids. Four samples of 48 were below 2 ns, which cannot be right, and are left out. The scan and the indexes were optimized, but not the layers above them.

| | stored key | colocated join | and a small one |
|---|--:|--:|--:|
| View, median and range | 5.6 (4.1 to 8.5) | 38 (28 to 56) | 44 (42 to 53) |
| Query, median and range | 4.4 (3.3 to 7.2) | 28 (26 to 33) | 32 (30 to 37) |

Nearly all of the difference is the dimension's index, and half of its search waits for memory. 30M meters were not measured here.
Seeking a million scattered keys from the client's node took 2.7 s of processor time, in one run of a fully optimized build.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Joins

Only the scan looks attributes up. Its **widener** adds them to each batch of stored or changed records, with one lookup for each distinct join, and the steps above see them as columns.
The dimensions come from the same snapshot or change log entry as the records, so a pane is still a function of the partition's log.

| exception | what happens |
|---|---|
| A join's key fails for a record | The widener takes it for NULL. Each set that uses the join computes the key again, so the error reaches only those that want that record |
| A join's keys take too long | The widener gives that join up, and its sets turn slow |
