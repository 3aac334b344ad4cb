# Buckets and shared tasks

## The problem

Each pane set selected, grouped and added every record for itself. At 15M meters, views took 212 ns a record in `grid`, 2,270 in `mixed` and 756 in `hard`, and leaders were 80 to 93% of that.
The rooflines, calculated from counts of tests, sums and cells, are 24, 37 and 30. The aim for leaders was 55, 170 and 125, with every other kind of table at half its cost. **It was missed.**

A spike sorted records by district, tariff and status first. On a Xeon it took 48, 127 and 120, where the old code took 205, 2,310 and 745. Taking one thing out of it multiplied its cost like this:

| without | `grid` | `mixed` | `hard` |
|---|--:|--:|--:|
| Buckets | 2.9 | 4.8 | 2.7 |
| Shared nodes and tasks | 1.2 | 1.8 | 1.0 |
| Masked sums | 1.1 | 1.1 | 1.6 |
| Skipping tests by extremes | 1.3 | 1.1 | 1.2 |
| Holding back records that are ahead of the feeds | 1.2 | 1.4 | 1.0 |

The spike had two fixed measures, ranges in place of SQL, dictionaries learnt beforehand, and no packing. With `mixed` it kept 285 MB of cells.

## What was built

[The manual](../docs/internals/views.md#a-leaders-scan) describes it. It differs from the spike in five ways.

- **Nothing shared outlives a scan.** Sets are sealed, dropped and set apart one by one, on different threads, and lasting shared cells would tie them together. So each lot of records is planned afresh,
  and only a set's rules for its classes are remembered. A lot is seen whole, so it needs no overflow bucket: a column that proves to have too many values is given up.
- **Scans are spaced by their cost,** not every 2 s, since planning and rolling up are paid for each.
- **Expressions that can fail are shared too.** If one does, its sets go over the records again by themselves. A term that follows one which can fail is never settled first, so errors stay where they were.
- **A set can still add records by itself.** Huge groupings, percentiles and small scans would only lose by a second numbering.
- **Records ahead of the feeds are not held back.** That would change what a refresh promises.

## Results

`pane_bench` gives ns of one thread for a record, at 250,000 records a second. Old and new ran at once on one core of a heavily loaded EPYC. Single figures moved by a factor of two between runs, so read the ratios.

| load | old | new | new over old, in three runs | the same with the old pane sets, in one run |
|---|--:|--:|---|--:|
| `grid` | 111 | 78 | 0.64, 0.71, 0.70 | 0.77 |
| `mixed`, with hot keys | 1,165 | 289 | 0.24, 0.25, 0.24 | 0.24 |
| `hard` | 359 | 208 | 0.63, 0.58, 0.62 | 0.58 |
| `json` | 8,520 | 1,340 | 0.17, 0.16, 0.14 | |
| `text` | 413 | 133 | 0.32, 0.32, 0.33 | |
| `small-table` | 17,100 | 6,950 | 0.47, 0.41, 0.47 | 0.60 |
| `many-values` | 370 | 180 | 0.52, 0.49, 0.49 | 0.61 |
| `distinct` | 533 | 299 | 0.59, 0.56, 0.60 | 0.83 |
| `computed` | 1,419 | 860 | 0.62, 0.61, 0.63 | |
| `short-slides` | 305 | 238 | 0.71, 0.78, 0.75 | 0.74 |
| `one-row` | 1,285,000 | 922,000 | 0.81, 0.72, 0.79 | 0.93 |
| `millions` | 309 | 267 | 0.85, 0.86, 0.84 | 1.04 |
| `unrelated` | 2,103 | 2,139 | 1.08, 1.02, 0.91 | 1.03 |

The three runs include the gain from forming fewer sets, which came at the same time. The first had half the room for a page's computed values. All these loads were also used for profiling, so none is a blind test.

A scan's peak memory rose from 61 to 103 MiB in `grid`, 160 to 201 in `mixed` and 46 to 83 in `hard`. In `unrelated` it fell from 307 to about 130.

On three nodes with 3M meters, old and new at once, all answers were right. These are single runs, and include mergers:

| `views_ns_per_record` | old | new |
|---|--:|--:|
| `mixed --hot-keys` | 3,406 | 1,981 |
| `grid` | 250 | 207 |
| `hard` | 998 | 943 |

In an earlier profile of that `mixed` run, leaders' scans and packing were half of the workers' time for views. Small scans share less, and a third of their time went into planning and rolling up.

## What each change gained

Those with two figures side by side ran at once. Those from profiles did not, and are rough.

| change | effect |
|---|---|
| A scan every 5 s, not 2 | `grid` 90 to 88, `mixed` 312 to 282, `hard` 354 to 296 |
| Pages of 16,384 records, not 1,024 | `mixed` 554 to 490, `hard` 455 to 334, `unrelated` 3,042 to 2,048 |
| Buckets of 128 records, not 2,048 | `mixed` 669 to 489, `text` 304 to 205, `many-values` 393 to 310 |
| Sorting by computed keys too | `mixed` 513 to 489. It made small scans plan far more, so it now needs buckets of 512 |
| Keeping tasks apart that would split each other's nodes | Nothing measurable on these loads |
| Arrays of cells, not hashing (profiles) | Finding cells fell from 12% of `text` to 5% of a much smaller total |
| A test of a text once for each string (profiles) | `LIKE` fell from 43% of `text` to 18% of that total |

## What failed

- **Hashing a node and a code to find the cell** was no faster than the old code on `grid` or `text`. Three kinds of table were tried, and the last is in `patches/hashed-task-cells.patch`.
  Hundreds of tasks take turns on each page, so their tables are never in the cache.
- **Small pages,** which the spike has, lose here. A task pays for cold plans, formulas and accumulators on every page.
- **Sorting by whole conditions,** such as `load_kw > 0`, made 14,000 buckets in `mixed`, and planning an eighth of its time.
- **Judging the number of buckets from 2,000 records** was too low by up to six times, since most buckets are rare.
- The first estimates assumed about 1 ns for each record in a task. On this machine even the spike takes 7 to 9.

## What is left

On the same loaded machine the spike took 39, 126 and 67, so a factor of two or three remains. By the profiles, it is in these places:

- Fillers hash their groups again after every refresh. That and rolling up are about a third of `grid` and `mixed`. Lasting group numbers, which mergers could share, would end it.
- `hard` has no large item. It pays for 520 tasks on each page, and for 64-bit lanes where 32 would do.
- `millions` is all hashing. Such a set could send its records unaggregated.
- `unrelated` computes and converts some 300 arguments that only one task uses.
- JSON fields are still picked from whole documents, though storage keeps them apart.

All scans now reserve from one account before each step. That did not cure [paused-7](bugs/paused-7-scans-of-several-views.md) or [record-3](bugs/record-3-view-by-meter-overruns-memory.md): both tests still fail.

## At full size

With 30M meters on six nodes of an idle host, all of the views' work went from 252 to 157 ns a record in `grid`, and from 2,086 to 776 in `mixed --hot-keys`, against 0.4.0. That includes the sharing rules.
Work for revisions did not fall: it is 356 of those 776, and was 341. On a host whose memory had not been touched, `grid` gained nothing, since about half of the scans' time went into the first touch of pages, mostly for the sort.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### A leader's scan

The first shard to ask for a slice or a delta causes one scan for all pane sets. For those that it does not hold, the leader guesses what their shards are about to ask, from what they asked last (`source/other_shards`).
It packs the panes for every shard, and keeps them for the others (`source/recent_scans`).
It answers those from the same snapshots, so that their next deltas are alike too. Losing any of this costs only a scan.

| what a leader keeps | how long |
|---|---|
| The snapshots of an answer | For 3 s after their last use, or up to 12 s while some shard has not had them. A shard that lags thus takes the steps that the others took |
| A packed slice | For 40 s, so that a new merger finds it too, or a minute while some shard lacks it. Such a shard gets it with the changes since on top, unless records were erased meanwhile |
| A packed delta or tail | For 12 s |

All of a node's scans for views go through one queue (`source/scan_queue`). Pulls for different sets that come together share a scan there.

| scan | how it runs |
|---|---|
| The deltas of seals, and whatever else a final or a reader of the mergers waits for | At once, on all workers |
| Slices | One of a table at a time, the earliest first, on half of the background workers, so that writes are not delayed. Within 10 s of the seal, or for a minute after one has taken 3.5 s, they use all workers and give way only to finals |
| Stragglers and tails | Behind finals |
| History | Two at a time, on the background workers. The system gives those a quarter of a busy processor |

A scan has these steps:

1. It sorts the records into **buckets**, by their stretch of time and by the columns, JSON fields and keys that have few values. It chooses those from a sample of the same records.
2. It works out each set's filters and keys on those columns once for each combination of their values.
3. What is left of a set is some tests and a grouping. Sets with the same remainder share a **task**, unless that would give too many records states that nobody wants.
4. Tasks run on pages of up to 16,384 records. Each test is one bitmap for all tasks. With no key left, a task adds up neighbouring records with vector instructions. Otherwise it finds a record's cell in an array, by the key's code.
5. Each set adds the cells that it wants to its **filler**, which is packed when the scan ends.

| exception | what happens |
|---|---|
| A scan has fewer than four sets, or 2,048 records | Each set adds the records itself |
| A set has nearly as many groups as records, percentiles, or panes shorter than a second | It adds the records of its buckets itself. So does one with more than 32 classes in a bucket, and a `DISTINCT` whose values repeat less than fifty times |
| An expression fails, or takes long, in a shared task | That task's sets go over the records again by themselves. So an error reaches only the panes of the sets that would meet it alone |
| Up to three sets read history | They read one partition after the other, and one that has grown to 8 MiB is packed in between |
| A scan needs more than one worker | The leader divides it by sets, and then by partitions |

A scan takes up to a thirty-second of `--memory`, and at most 160 MiB, for its sorted records and its tasks' cells, and half as much again for the values that it computes. Before each step it reserves room to grow from an account that all the node's scans share, and waits if there is none.

`pane_bench`, in `bench/panes`, times slices, deltas and seals. In `fleet` it is one of 80 leaders under 1,200 views, and in `fleet-hot` the leader of a hot key.
