# A join misses the cache once, and a filter spares most joins

## The problem

In `bench hub`, joins took 610 to 650 ns for each saved record, of a budget of 2,700. A lookup read a bucket, a key, a time and then each column, and each of those missed the processor's caches.

Figures are ns for each saved record, from single profiles of 10M meters on three nodes. The host was a busy Xeon.

## Options

| option | result | verdict |
|---|---|---|
| A second table beside the index, with each series' values next to its key | Joins 614 to 267 | Nodes then refused some indexes for memory |
| Open addressing in place of the index | Not built | Its free slots would take more than the 24 bytes a row that the guide promises |
| **A perfect hash, and a slot of 16 bytes with the key, the values and a bound on `valid_from`** | Colocated lookups 269 to 88 | Chosen. It replaces the index, and takes 18 bytes a series where that took 23 |
| Fewer passes over the batch in a small dimension's lookup | 50 to 32 | Chosen |
| **A set of keys from the analyst's filter** | The analysts' lookups 71 to 33, and 13 for making and asking the sets | Chosen |

The exact `valid_from` does not fit in the slot. But nearly every record is long after it, so eight bits that name an era decide nearly all lookups.
Later changes lie in layers, and set a flag in their slot. So other lookups need not ask the layers at all.

## The set of keys

The query for one district now finds the meters that were ever in it, and looks up only their readings. The set is a hint, and the filter is still applied.

| option | verdict |
|---|---|
| The client's node computes the set and sends it | It would be millions of keys, and from another state of the dimension than the scan's |
| Make the set before the scan | A scan of a few blocks would pay for millions of rows |
| **Make it in step with the scan, four rows of the dimension for each record** | Chosen. A short scan pays at most about twice. The first rows show whether the set would be too large to help |

It gains less than was expected, which was 295 ns. That estimate was for the old lookups, and the analyst's minute has only two or three readings of each meter.

## What is left

With 30M meters on six nodes, the views' joins took 106 ns, and the analysts' 94 before the set. In the colocated lookup, 85% of the samples wait at the prefetch, so memory is the limit.
Only fewer lookups would help now: by keeping a meter's values with its reading, or by reading in order of key.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Lookups

The leader and its heir hold a `DimensionIndex`. Its base has a slot of 16 bytes for each series, at a place that a perfect hash gives, so a lookup misses the processor's caches once. A batch of lookups prefetches its slots.
A slot has the key, and the values of the series' last row in 56 bits: narrow integers, and the codes of texts that have at most 256 values. Other columns lie apart, where equal rows share them, and each costs one more miss.
The slot also has a bound on the row's `valid_from`. Only a record before that bound reads the exact time, and the series' earlier rows. A series takes 18 to 26 bytes, and each earlier row 20.

Changes go into small layers above the base, and set a flag in their slot. Only records with a flagged slot, or without a row, look at the layers. A lookup that meets a deleted row goes on to the one before, and a state remembers where long runs of those end. A state is a list of pointers, so taking one is cheap.
When the layers have a 32nd as many rows as the base, or are more than 12, a worker builds another from the tree.

Without an index, a state is a snapshot of the tree. Each call then scans the blocks that may have its keys. That serves the third replica, a leader that has just restarted, and a dimension that does not fit.
A state that was taken while the first index was being built switches to it when it is ready.

### Lookups in dimensions

`EXPLAIN` says where a lookup by `AS_OF` runs:

| `Look up ...` | when |
|---|---|
| `inside each partition` | A colocated dimension is joined to its table on the hash key. No row of it travels |
| `in a copy of its rows` | The dimension has no `colocate_with`. It is read once, and sent to the nodes that scan |
| `by seeking its rows` | Otherwise. The client's node fetches the rows for some thousands of keys at a time. Behind `subscribe()`, each window so gets the rows as they are when it arrives |

A condition on a colocated dimension, or on a small one that is joined to it, also becomes a set of keys (`exec/remote/wanted_series.h`). The set has each series that passes at any time, and other series' records are dropped before their lookups.
It is made in step with the scan, and given up if it would have over a quarter of the series. There is none if a record without a row could pass, or if a condition on anything but the time comes before the lookup.
