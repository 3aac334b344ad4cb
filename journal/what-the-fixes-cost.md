# What the fixes of 0.4.0 cost

[The benchmark's page](../docs/internals/benchmark.md#results) has the release's figures. The fixes were timed only together, so no share of the cost is known for any one.
Most of it is in the views, most likely by the fix of [load-4](bugs/load-4-long-view-among-short.md). The last comparison gave 26%, and the two before it 12% and 15%.
About half of that step is 0.3.0 running faster on that day. The few fixes after 03bd152 were not timed.

The comparisons, each of three alternating runs of `millrace bench grid --seconds 60 --seed 1`, in millions of records per server CPU-second:

| commit | options | that commit | 0.3.0 |
|---|---|---|---|
| 04fc8ccb | | 1.06, 1.06, 1.03 | 1.02 (the first run of all), 1.35, 1.21 |
| b5f3ebb0 | `--via csv` | 0.78, 0.76, 0.78 | 0.90, 0.91, 0.85 |
| 075595e | after one warm-up each, of 0.98 and 0.97 | 1.04, 1.06, 1.06 | 1.24, 1.25, 1.17 |
| 03bd152 | after one warm-up each, of 1.02 and 1.03 | 1.07, 0.98, 0.99 | 1.33, 1.37, 1.29 |

## 0.3.0 against 0.2.0

The manual gave these until 0.4.0.

`millrace bench grid --seconds 60 --json`: six nodes, 1.5M records/s and 600 views, on an otherwise idle 32-core AMD EPYC virtual machine.
48 GiB of its memory were touched once beforehand. Three runs of commit a92912d alternated with three of 0.2.0, each with a fresh seed.
Each run checked over 3,400 windows, and none was wrong. Medians, with ranges:

| figure | 0.3.0 | 0.2.0 |
|---|---|---|
| **Records per server CPU-second** | **1.31M** (1.18M to 1.33M) | 1.05M (0.97M to 1.09M) |
| The same, in the second half of the load | 1.52M (1.33M to 1.54M) | 1.29M (1.21M to 1.37M) |
| Acknowledgement, median | 24 ms (24 to 26) | 21 ms (19 to 21) |
| Acknowledgement, p99 | 46 ms (44 to 47) | 38 ms (35 to 39) |
| Acknowledgement, worst | 120 ms (93 to 126) | 66 ms (65 to 85) |
| Finals from the watermark, p99 | 115 ms (112 to 124) | 113 ms (113 to 116) |
| Finals from the watermark, worst | 120 ms (119 to 134) | 119 ms (119 to 120) |
| Finals from the window's end plus lateness, p99 | 1.13 s (1.12 to 1.15) | 1.11 s (1.10 to 1.15) |
| Memory of the largest node | 1.55 GB (1.51 to 1.57) | 1.62 GB (1.59 to 1.64) |
| Bytes a record, with three readings of each meter | 15.0 | 15.0 |

**That is 1.25 times 0.2.0, and the target was 2.5 times.** Acknowledgements are slower than 0.2.0's. Each release ran its own benchmark,
and 0.2.0's feeds share connections, which favours it.

| server CPU, ns a record | 0.3.0 | 0.2.0 |
|---|---|---|
| The event loop | 442 (438 to 497) | 558 (528 to 621) |
| Flushes and their copies | 131 (119 to 135) | 129 (124 to 130) |
| Panes and windows | 110 (110 to 128) | 110 (108 to 118) |
| Scans and merges | 53 (52 to 57) | 116 (114 to 119) |
| The log | 29 (28 to 31) | 40 (38 to 43) |

Panes and windows were meant to cost half of 0.2.0's, and cost about the same.
