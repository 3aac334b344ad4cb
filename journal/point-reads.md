# Trimming point reads

The aim is 10,000 point reads a second through one node, which allows its event loop 100 µs for each. **It was not reached.** The [profile is flat](fair-shares-of-workers.md#point-reads-are-no-faster), so this took only the costs that could go without touching a read's route or the check of the catalog.

Three nodes and pgbench with 32 clients shared three cores, on a machine with a load of 65 to 100. The table had 400,000 rows. One program's CPU time for a read varied twofold between runs.
A comparison of five builds, one for each change, drowned in that noise. So each gain by itself is given as its share of the node's samples in `perf`, for a read by the whole key.

| change | protocol | share before | after |
|---|---|--:|--:|
| Settings are found without copying names or ignoring case first, and the reported ones are compared in one pass | prepared | 7.1% | 4.1% |
| A parse tree lies in a few blocks, and is freed without a walk over 240 fields for each node | simple | 4.5% | 0.1% |
| A session keeps the tree of the last text that it prepared, up to 16 KiB. This helps only if the same text comes again | extended, unnamed | 8.7% | 0.0% |
| A scan without `jsonb` is not searched for fields | prepared | 0.6% | 0.0% |
| A rewritten call reserves room for its arguments. Some of this share belongs to the row above | prepared | 1.2% | 0.8% |

All together, in µs of the loop's CPU time for each read. The old and new programs ran at the same time, six times for 3 s. These are medians, with the range.

| read | protocol | before | after |
|---|---|--:|--:|
| By the whole key | prepared | 187 (143 to 292) | 166 (105 to 238) |
| | extended, unnamed | 265 (218 to 362) | 181 (169 to 251) |
| | simple | 206 (176 to 339) | 193 (153 to 274) |
| A meter's latest | prepared | 151 (121 to 225) | 153 (142 to 236) |
| | simple | 240 (161 to 323) | 211 (162 to 238) |

Trust the shares more: about 4% for prepared reads, which the timings cannot resolve, 7% for simple ones and 14% for unnamed ones. Both programs gave 2,700 to 4,600 reads a second there.

## What is left

Of a prepared read, sending takes 15%, binding 12%, and planning and dispatching 13%. A simple one adds 12% for parsing, mostly libpg_query's packing of its tree, which its interface has no way around.
Keeping a prepared statement's plan would save a fifth at most. It was not tried, since parameters are bound as constants, and a kept plan must follow rights, policies, settings and the clock.
