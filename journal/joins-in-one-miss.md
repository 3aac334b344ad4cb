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
