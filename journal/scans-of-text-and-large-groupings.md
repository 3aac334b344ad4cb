# Text, large groupings and slow functions

## The problem

On four cores of a busy machine, 0.5.1 took these multiples of DuckDB 1.5.1's processor time, as geometric means. All 97 answers agreed.

| questions | records | over DuckDB | over ClickHouse 26.7 |
|---|--:|--:|--:|
| ClickBench's 43, on made-up records | 10M | 2.05 | 1.91 |
| TSBS's 28 | 42M | 0.37 | 0.50 |
| 26 about meters | 152M | 0.33 | 0.29 |

The aim was 1.2 on ClickBench with no question over 4, a fifth less for the meters, and no function over 4. **Only the meters' was reached.**

## What each step gained

These are seconds of processor time on three nodes. The meters had 38M readings. ClickBench's figures before are twice those measured on 5M records, which flatters the old large groupings.

| step | question | before | after | DuckDB |
|---|---|--:|--:|--:|
| `LIKE` searches a block's whole dictionary for its longest literal, 32 bytes at a time | Q20 | 4.55 | 0.87 | 0.90 |
| A scan tries the filter before it decodes other columns | Q23, with the step above | 7.74 | 1.50 | 0.80 |
| `length` counts with vectors | Q27 | 1.48 | 0.84 | 0.62 |
| Files are skipped by a sort's cutoff, and read in its order of time | Q24 | 0.080 | 0.006 | 0.100 |
| `sum(x + 1)` comes from `sum(x)` and a count | Q29 | 0.76 | 0.03 | 0.05 |
| A key that follows from other keys is computed for each group | Q35 | 1.65 | 0.54 | 0.37 |
| Tables that fit the cache, and partial aggregates that are passed by | Q18; Q4; Q33 | 5.2; 1.05; 5.9 | 2.3; 0.72; 6.5 | 1.6; 0.26; 2.5 |
| Quotients stay integers with a scale between steps | `avg(load_kw / rating)` | 4.73 | 0.76 | 0.77 |
| Percentiles count repeated values, and select without sorting | By district | 1.20 | 0.28 | 0.82 |
| Summaries rule out blocks for an equality | One feeder's history | 0.016 | 0.004 | 0.013 |
| `ln`, `log` and `exp` of short numerics use pairs of doubles, unless the rounding is in doubt | `ln`, of 1M values | 21 | 0.25 | 0.025 |

| geometric mean over DuckDB | before | after |
|---|--:|--:|
| ClickBench | 1.99 | 1.44 and 1.50, in two runs. Without Q24 and Q26, which now read almost nothing, about 1.7 |
| Meters | 0.42 | 0.28 |
| Functions | 1.26, with 95 of 700 over 4 | 1.06, with 66 of 792 over 4 |
| `bench/versus.py orders`, which was written afterwards | | 0.88 |

## Wrong guesses

- **Tables that fit the cache were to halve every large grouping.** They gained up to a half on a few, nothing on Q8, Q15 and Q33, and Q9 went from 1.2 s to 1.7. A group is copied about ten times on its way through the shuffle, and no copy is over 4% of the time.
- **A partial table of 32,768 groups** doubled just before it was emptied. On nine questions, 27,000 took 8% less, 11,000 the same, and 56,000 a tenth more.
- **Counting a percentile's values** first made it three times slower where none repeat, since every copy of the state tried again. A copy now inherits the verdict. The functions' figures above are from before that.

## What stands in the way

- Q19, a search for one value, takes 7 times DuckDB's 6 ms. Half of it is the kernel copying the column from the page cache. DuckDB keeps its blocks in its own memory, and seems to skip most of them.
- Other short scans take about twice DuckDB's time, for a read and a checksum of each block of each column.
- Q32 to Q34 spill with `--memory 4GiB`, and take 2.6 times DuckDB's time.
- `corr` and `regr_*` of floating point take 11 to 28 times, since they turn each value into 15 decimal digits to sum it exactly.
- Numerics whose scale varies are held as text between operators, so `max(x / 7)` takes 6 times and `trunc(x, 1)` up to 20. Giving `trunc` a fixed scale would change the states of stored views.
- `count` of a text column decodes it, for 37 times DuckDB's millisecond. `approx_count_distinct` of 1,000 small groups takes 7 times, since it is exact up to 512 values.
- `count(DISTINCT)` of 700,000 values scattered over 4M records takes a half more processor time than before: 0.26 s for 0.16 alone, 0.28 for 0.21 by 2,003 groups, and 0.60 for 0.43 in the form of ClickBench's Q9. It was not profiled.
- A step of `WITH RECURSIVE` waits for a worker. Counting to 10,000 took 3.4 s on a very busy machine.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Other data, and every function

`bench/versus.py` needs only a Python with DuckDB's module, and `psql`. It makes up its own tables, and prints each system's processor time for each question.

These ratios are Millrace's processor time over that of DuckDB 1.5.1, so lower is better. They are from four cores of a busy machine, and vary by a fifth.

| questions | geometric mean | over 4 times |
|---|--:|---|
| `orders` | 0.88 | 1 of 20: the ten dearest orders, with their text |
| `functions` | 1.06 | 66 of 792. Many compute `numeric` to 16 digits or sum exactly, where DuckDB uses floating point |
| ClickBench's, on 10 million made-up records | 1.5 | 1 of 43: a search for one value of a column that is no key |

Groupings with millions of groups take two to three times DuckDB's time. The journal has [the details](scans-of-text-and-large-groupings.md).
