# Scans

`bench/scans.py` on 91 million records (3,000 meters for a week) first gave 0.87 times DuckDB's rows per CPU-second, as
the geometric mean of 16 queries. The changes below took that to 2.33. The machine was busy with other work throughout
(load 30 to 80 on 32 cores), and the same query varied by up to half, so only large changes count.

| what the profile showed | change | ns a row, before | after |
|---|---|---|---|
| jemalloc's arena lock: a block's 32 KiB column plus padding just misses the thread cache | `tcache_max` of 256 KiB | filtered count 6.3 to 9.5 | 4.2 |
| Hashing a key that is the same for thousands of rows | Find runs once; look up and add up by run | top meters 7.0 | 3.6 |
| `date_trunc` asks the time zone for each row | Ask once a batch, then round with vectors | hourly 19.8 | 5.9 |
| A join lists pairs and copies both sides | With unique keys, gather only the right side | join 25.9 | 5.1 |
| Exact variance multiplies 256-bit numbers for each row | Sum a run as 60-bit multiples of one unit | spread 14.6 | 4.3 |
| `DISTINCT ON` sorts every row | Drop rows that their group's best already beats | latest 77 | 3.9 |
| Top-N reads every block | The scan skips blocks worse than the last row kept | peak records 10.5 | 0.8 |
| `floor` and casts go row by row | Vector loops | histogram 16.4 | 6.3 |

Runs are found by comparing neighbours, not handed over by the decoder, which knows them. A hint on a column would go
stale wherever code replaces its values, and comparing costs about 5% of a scan.

## What did not help

A vector prefix sum for delta decoding, and reading fewer unwanted bytes between columns, changed nothing that the noise
did not hide. What is left is flat: a fifth is the kernel copying from the page cache, one read for each block of 4,096
rows, and a sixth is unpacking. Mapping the files would save the copy, but turns a read error into a signal.

Records still in memory scan at 9 to 13 ns a row, mostly while unpacking small, scattered chunks. Prefetching the next
chunk made no clear difference in a pair of runs side by side (scans 104 against 112 ns a record, provisional panes 120
against 107), and was left out.

The first exact variance for runs set up each run separately and cut values into three digits. It suited a small fleet,
whose runs are thousands of rows long. With a million meters the runs are short, and it took 25 ns a row. One scale for
the whole batch and a 128-bit product for each row takes 10 ns there, and is simpler.

## Fields of jsonb

Blocks keep frequent top-level fields as string columns, and the scan may return an object with only the wanted field.
That is only a hint, so expressions are unchanged, and rows in memory need nothing. On 6 million rows with four fields:

| ns a row | declared column | field, before | field, after |
|---|---|---|---|
| Group by a text with 3 values | 4.9 | 118 | 6.4 |
| Average of a number with 300 values | 2.5 | 168 | 19 |
| Sum of a number that never repeats | 2.6 | 180 | 157 |
| The whole value | | 73 | 121 |

The table also shrank, from 64.6 to 51.4 MB. Text meets the aim of twice a declared column's time. Numbers do not,
because they are still parsed, once for each distinct value in a block. Storing them as numbers needs a scan that returns
typed values, and still raises a cast's error only for rows that pass the filter.
