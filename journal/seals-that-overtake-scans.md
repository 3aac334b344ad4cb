# Seals that overtake scans, and what else views cost

**Problem.** After [buckets](buckets-and-shared-tasks.md), views took 157 ns a record in `grid` and 776 in `mixed --hot-keys`, against aims of 70 and 250. **Those aims are still missed.**

All figures here are from a host with about a hundred runnable processes on 32 cores, which doubles them. Old and new ran side by side, once each unless a range is given.

## Where the time was

The plan was to redesign the mergers, since 356 of those 776 ns were counted as revisions. That was a wrong guess: a leader's scan counts as a revision whenever a refresh starts it.

| share of the workers, at 150,000 to 200,000 records a second for each leader | `grid` | `mixed` |
|---|--:|--:|
| Scans | 76% | 78% |
| Packing panes | 2% | 3% |
| Merging them | 2% | 6% |
| Sliding and assembling | 5% | 3% |
| JSON | 4% | 2% |
| First touches of memory, within all those | 41% | 10% |

So dense panes, revisions by difference and JSON straight from cells could gain about a tenth together, and none was built. At 50,000 records a second for each leader, scans are only 54%.

## Scans were too short

A seal waited for the running scan, so scans were spaced to take 300 ms. But one of `mixed` costs about 50 ms before its first record. On a busy machine the gap shrank to half a second, and a record cost 1,000 ns instead of 350.

| option | verdict |
|---|---|
| Longer scans, and the seal waits | Finals would be late by a scan. With a round `lateness`, seals come just when refreshes do |
| The seal takes the filler between two steps of the scan | Wrong: the filler then has some of the records that the seal reads too |
| No lasting filler | Twice the cells for every set that is refreshed every 10 s |
| **Each scan empties the panes that are next to be sealed** | Chosen. The seal needs no filler, and scans may take a second |

By itself that took `mixed` at 3M meters from 1,707 to 1,412 ns. The price is that a reader of open windows may wait for a longer scan.

## The scan

These are from `pane_bench`, with both programs on one core. Differences under 5% are noise.

| change | effect |
|---|---|
| Small steps share a page, small whole numbers are their own codes, cells are found with vectors, and full blocks are drained later | Together `mixed` 5% to 8% less, `hard` up to 5% and `grid` 11% to 17%. By the profiles, none gains over 3% of `mixed` alone |
| Sorted columns in chunks of 16,384 rows | `grid` 80 to 67 ns, all of it in first touches. An array of 10 MB fitted no gap that a node's growing slices left |
| A range of classes is one test | `hard` 3% less |
| Fewer sets split each other's nodes | `mixed` 2% to 5% less |
| Buckets of 256 records, not 128 | Taken back. `mixed` gained 8%, but `text` and `distinct` lost up to a fifth at 80,000 records a second |
| [Selecting rows by spans of combinations](patches/coverage-spans.patch) | Taken back. Selecting took twice as long, since a task's data are cold and a binary search misses the cache at each step |
| Pages of 8,192 or 32,768 rows, more computed keys in the sort, other limits for strays and for sets that go alone | Nothing |

`text`, `distinct`, `many-values`, `computed`, `json`, `millions` and `unrelated` cost what they did. A scan's peak memory rose from 161 to 213 MiB in `unrelated`, and from 172 to 197 in `millions`, measured with the larger buckets.
One view with a dear key, such as `md5`, `regexp_replace` or `repeat`, cost 0.4 to 1.1 times what it did in 0.4.0 when read from history.

## Cached panes

Each set had its own files, and a save took four syncs. With 330 sets a replica synced forty times a second. A shard's sets now share their files, and a save of all takes about as many syncs as one did.
Writing without syncs was rejected, since the cache is for the time when all three replicas lose power. Background merging, which includes these saves, fell from 311 to 159 ns a record in `mixed` at 15M meters. Storage's merges changed between those two programs too.

## Creating views

Each `CREATE` waited for the catalog's log and then for the table clock's. The clock is no longer told if this node has told it of a view that is as long and still stands. Classes are also found in bulk.
Together those took 2,000 `mixed` views from 23.3 to 15.2 s. What grows with the views is now mostly the merger's walks over all its sets, at each tick of the clock.

## All together

| `views_ns_per_record`, on three nodes for 30 s | before | after |
|---|--:|--:|
| `mixed --hot-keys`, 15M meters | 1,024 | 850 |
| `grid`, 9M meters | 240 | 163 |

The second program had the larger buckets. In the first pair, the old program also read more records again. A longer pair gave 1,086 and 1,376: the new cluster stalled for 10 s as a profiler attached to it.

## What is left

- **A leader that loses one partition reads the open records of all its others again.** An overloaded cluster scanned each record twelve times, probably for this reason.
- The scan of `mixed` has no item above a tenth. A third of it goes with the cells: 0.7 in tasks, and 1.3 rolled up, for each record.
- Records that are stamped minutes ahead make most of the panes of a refresh.
- Subscribers' writes are still made on the event loop.
