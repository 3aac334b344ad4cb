# 0.5.1 against 0.5.0, with all its fixes

The published figures were of a commit before 0.5.0, and [the earlier timings of the fixes](what-the-fixes-of-0.5.1-cost.md) ran `grid` for only 15 s.
So 8bcfc514 (0.5.0) and 02e0e07a (0.5.1) were built with `./dev build` and ran in turn, three times each, on a fresh 32-core virtual machine whose host had other tenants.
Each turn ran `grid` and then `mixed --hot-keys`. 48 GiB of memory were touched before each commit's first turn, and there was no warm-up run.
All twelve runs were right. [The last section](#the-full-tables) has the commands and the tables.

| records per server CPU-second, in the order of the runs | 0.5.0 | 0.5.1 |
|---|---|---|
| `grid` | 1.283M, 1.409M, 1.208M | 1.314M, 1.300M, 1.420M |
| `mixed --hot-keys` | 722k, 718k, 726k | 707k, 701k, 786k |
| Seconds that the whole turn waited for the host's CPUs | 28, 15, 17 | 20, 68, 6 |

A median within 0.5.0's range counts as no difference.

- **`grid` costs the same.** Its range is wide enough to hide about a tenth of the CPU.
- **`mixed` may cost 2% more.** Its median is below 0.5.0's narrow range, and the rise is in the event loop, flushes and merges. But its best run, which waited least for the host, beat every run of 0.5.0 by 8%. Three runs do not settle it.
- **Merges that keep up cost 4 to 5 ns more a record** on both loads, which is under 1% of the whole.
- **Creating the 600 views probably takes about half a second longer.** The median is above 0.5.0's range on `mixed`, and at its top on `grid`.
- **Finals are no slower,** and nor are the acknowledgements of `grid`. Those of `mixed` took 60.9 ms at p99, against 60.0 to 60.3, but their own range was 53 to 70.
- The largest node's median memory is 4 to 5% lower, and the ranges overlap.

None of these differences was profiled or traced to a fix. `hub` was not run again, so its last comparison with 0.5.0 stands: 1.45 times the CPU, at e5b7e7d9. That is the largest known cost of the fixes.

## 0.5.0 against 0.4.0

The manual gave these until 0.5.1. They are of commit 7af658f9, shortly before 0.5.0, by the same commands and on the same kind of machine.
The benchmark of 0.4.0 was changed to end its feeds in steps too, so that both paid for merging every record. Each run checked 465 or 315 windows, and none was wrong.

| figure | `grid` | 0.4.0 | `mixed --hot-keys` | 0.4.0 |
|---|---|---|---|---|
| **Records per server CPU-second** | **1.28M** (1.25M to 1.38M) | 0.96M (0.92M to 0.97M) | **744k** (733k to 747k) | 314k (282k to 316k) |
| The same, in the second half of the load | 1.59M (1.55M to 1.71M) | 1.16M (1.14M to 1.18M) | 797k (776k to 824k) | 322k (288k to 331k) |
| Acknowledgement, p99 | 42 ms (42 to 45) | 46 ms (44 to 48) | 64 ms (61 to 69) | 66 ms (60 to 70) |
| Finals from the watermark, p99 | 98 ms (96 to 111) | 109 ms (108 to 209) | 236 ms (203 to 507) | 482 ms (331 to 651) |
| Finals from the window's end plus lateness, p99 | 1.40 s (1.36 to 1.40) | 1.13 s (1.11 to 1.23) | 1.47 s (1.46 to 1.72) | 1.49 s (1.35 to 1.66) |
| Memory of the largest node | 1.91 GB (1.88 to 1.93) | 1.52 GB (1.48 to 1.53) | 3.64 GB (3.51 to 3.74) | 2.99 GB (2.92 to 3.04) |
| Bytes sent, and written, for a record | 104, 150 | | 108, 138 | |
| Creating the views | 1.4 s | | 1.5 s | |

| server CPU, ns a record | `grid` | 0.4.0 | `mixed --hot-keys` | 0.4.0 |
|---|---|---|---|---|
| The event loop | 400 (367 to 411) | 527 (521 to 537) | 461 (457 to 475) | 643 (626 to 702) |
| Flushes and their copies | 108 (105 to 110) | 119 (115 to 123) | 108 (106 to 110) | 114 (107 to 117) |
| Panes and windows | 139 (127 to 143) | 261 (250 to 290) | 637 (636 to 638) | 2,296 (2,238 to 2,563) |
| Merges that keep up | 18 (17 to 23) | 20 (18 to 21) | 24 (20 to 24) | 47 (45 to 49) |
| The analyst, and merges that are behind | 79 (77 to 85) | 83 (83 to 87) | 85 (79 to 86) | 79 (73 to 85) |
| The log | 31 (29 to 32) | 31 (29 to 33) | 30 (29 to 30) | 32 (32 to 37) |

## The full tables

`millrace bench grid --seconds 60 --seed 1 --sample-every 8 --node-arg=--memory=16GiB --json`, and the same for `mixed --hot-keys`: six nodes, 1.5M records/s and 600 views, on an otherwise idle
32-core AMD EPYC virtual machine, 48 GiB of whose memory had been touched beforehand. Three runs of 0.5.1 (commit 02e0e07a) alternated with three of 0.5.0 (8bcfc514), with no warm-up run.
Each run of `grid` checked 461 or 468 windows, each of `mixed` 316 or 327, and none was wrong. The figures are medians, with ranges:

| figure | `grid` | 0.5.0 | `mixed --hot-keys` | 0.5.0 |
|---|---|---|---|---|
| **Records per server CPU-second** | **1.31M** (1.30M to 1.42M) | 1.28M (1.21M to 1.41M) | **707k** (701k to 786k) | 722k (718k to 726k) |
| The same, in the second half of the load | 1.77M (1.65M to 1.80M) | 1.69M (1.53M to 1.72M) | 770k (769k to 855k) | 785k (784k to 808k) |
| Acknowledgement, p99 | 42 ms (42 to 43) | 44 ms (43 to 47) | 61 ms (53 to 70) | 60 ms (60 to 60) |
| Finals from the watermark, p99 | 96 ms (96 to 106) | 101 ms (91 to 128) | 263 ms (238 to 289) | 248 ms (212 to 310) |
| Finals from the window's end plus lateness, p99 | 1.32 s (1.31 to 1.38) | 1.35 s (1.31 to 1.40) | 1.46 s (1.46 to 1.58) | 1.53 s (1.47 to 1.53) |
| Memory of the largest node | 1.88 GB (1.86 to 2.07) | 1.98 GB (1.97 to 2.05) | 3.49 GB (3.43 to 3.59) | 3.64 GB (3.52 to 3.74) |
| Bytes sent, and written, for a record | 104, 150 | 104, 150 | 108, 138 | 108, 138 |
| Creating the views | 2.3 s (2.1 to 2.7) | 1.8 s (1.7 to 2.3) | 2.9 s (2.3 to 3.2) | 2.5 s (1.8 to 2.6) |

| server CPU, ns a record | `grid` | 0.5.0 | `mixed --hot-keys` | 0.5.0 |
|---|---|---|---|---|
| The event loop | 383 (362 to 399) | 387 (366 to 423) | 481 (436 to 492) | 469 (468 to 474) |
| Flushes and their copies | 109 (98 to 121) | 119 (96 to 121) | 113 (104 to 127) | 104 (96 to 113) |
| Panes and windows | 128 (125 to 131) | 136 (131 to 156) | 680 (609 to 680) | 681 (680 to 682) |
| Merges that keep up | 15 (14 to 16) | 11 (10 to 14) | 23 (21 to 23) | 18 (18 to 22) |
| The analyst, and merges that are behind | 84 (75 to 85) | 83 (76 to 95) | 73 (72 to 84) | 75 (73 to 76) |
| The log | 28 (27 to 29) | 29 (27 to 31) | 29 (28 to 31) | 31 (30 to 34) |

On `grid`, 0.5.1 saves as many records for its CPU as 0.5.0. On `mixed` its median is 2% lower, though one of its runs was the fastest of all.
Neither load has joins or corrections, which [`hub`](../docs/internals/benchmark.md#the-realistic-load) has.
