# Parquet on Millrace's own code

## The problem

Raw records could leave only as text, and `millrace feed` took a Parquet file for CSV. The aim was every flat file of the usual writers, in bounded memory, for no more processor time than CSV.

## The library

| option | why not, or why |
|---|---|
| Debian's libparquet or DuckDB | Debian 12, its backports and Debian 13 have neither |
| conda-forge's libparquet 25 | It links, but does not start with Debian's libstdc++. It brings 124 libraries of 141 MB, with second copies of OpenSSL, libcurl and protobuf |
| conda-forge's DuckDB | A second engine of 61 MB |
| Arrow 25 from source | It works, with 14 MB of program and 14 CPU-minutes of build. But no package manager here supplies the source. Reading and writing cost 345 ns a record |
| **Thrift, the compression libraries and the frames' kernels** | Chosen. Parquet packs bits in the order that frames do |

Thrift's generated code sizes a list by what the file claims, and a footer grows with its file. So the footer's outer struct is read by hand, one row group at a time, and the rest has limits.

## One set of rules

A value has a type, but loads have many rules: zones, the repeated hour, null words, lengths, defaults, the open column, and the causes of invalid rows.

- **Print every row and parse it** would reuse them all, and always cost more than CSV. It was not built.
- **Casts of its own** would be a second copy of each rule. It was not built.
- **Convert what is plain, and print the rest.** Chosen. A converter may give up on any value, and that value then goes through CSV's cells. A test loads 15 cases of types both ways, and compares them.

The rule has two exceptions. A `real` widens exactly, as in DuckDB and PostgreSQL, and `101.00` fills an integer.

## Memory

A row needs a page of every field, and DuckDB writes a whole column chunk as one page of up to 100 MB. Refusing wide files would have broken the promise, and decoders that stream from a compressed page do not exist for Snappy.
So the reader first reads the pages' headers, which gives the exact need. What does not fit is decoded one field at a time into a spill file.

A file of DuckDB's with 200 fields and 400 MB of pages in one row group loaded through a node with `--memory 512MiB`. The node's peak was 221 MiB, with its replicas.
The same node refuses a page of 101 MiB at once, and `millrace feed` loads that file in 173 MiB.

## Cost

`bench/parquet_costs.py --scale 0.4` gives the processor time of three nodes and the command for a record. These are Parquet's over CSV's, as medians of three alternating runs on three cores of a busy host. Single ratios moved by up to a fifth between sittings.
The files are pyarrow's, with Snappy, and the CSV is not compressed. Over HTTP the text that goes out is JSON.

| shape | CSV by `feed`, ns | `feed` | `COPY` in | HTTP in | `COPY` out | HTTP out |
|---|--:|--:|--:|--:|--:|--:|
| Four columns | 301 | 0.59 | 0.54 | 0.68 | 0.29 | 0.58 |
| Floats and local times, as pandas has them | 448 | 0.44 | 0.39 | 0.48 | 0.45 | 0.50 |
| 100 columns | 6,697 | 0.79 | 0.74 | 0.82 | 0.67 | 0.62 |
| Long random texts | 1,079 | 1.02 | 0.96 | 1.02 | 1.22 | 1.73 |
| Every value in another type than its column's | 1,195 | 0.98 | 0.98 | 1.00 | 0.72 | 0.89 |
| Fields for the open column | 1,114 | 1.01 | | 0.84 | 0.73 | 1.22 |
| Files of 100 rows | 16,111 | 0.98 | 1.12 | 1.19 | 1.04 | 1.07 |
| Row groups of 100 rows | 300 | 1.22 | 0.97 | 1.41 | 0.57 | 0.59 |

The first version was worse in three places. The remedies were measured together, but each mostly touches one shape.

| shape | `feed`, `COPY` and HTTP before | cause | remedy |
|---|---|---|---|
| Row groups of 100 rows | 1.52, 1.39, 2.01 | Thrift was a fifth of the node's time, and every header was parsed twice | Keep the first 65,536 chunks' places and each chunk's first two headers, and inline the reading of a byte |
| Files of 100 rows | 1.11, 1.06, 1.28 | Four trips to a worker, where a small CSV needs none | One trip |
| Long random texts | 1.10, 1.06, 1.00 | Strings were hashed although a dictionary had told them apart | Hash only those that may repeat |

What stands in the way now:

- Tiny row groups have four headers and a footer's entry for every few hundred bytes. A parser written by hand would be quicker than Thrift's, and was not tried.
- A tiny file still goes to a worker, since a few bytes of Parquet can stand for any amount of work.
- Half of an export of random text is zstd, which makes it 2.3 times smaller. Level -1 compresses that text at 617 MB/s against 306, but only by 1.2, and gains a tenth of the speed on prose. Level 1 stays, since a file is written once.
- Negative levels with Huffman coding kept on were tried on single pages. Level -3 takes random text at 584 MB/s against 429, for the same size, and level -7 at 702. But floats grow by 30% and 56%, and prose by 5% and 17%. It would save at most a fifth of such an export, and needs a parameter that zstd calls experimental.

## Conditional writes to S3

A lake's writers need writes that a deposed one cannot make. [The lake's entry](lake.md) says how they work.
MinIO ignores `If-Match` on a missing object, where Amazon refuses, so a lake must replace its files and never delete them.

## What the peers taught

- With bounds marked as exact, DuckDB 1.5.1 answers `min(text)` with the first eight bytes, also for its own and pyarrow's files. So exports do not mark them.
- Spark's `INT96` overflows for the year 290000, and undoes that when it reads. Millrace does the same, and so gives the value that was written, where DuckDB gives one before Christ.
- Of 24 of the Parquet project's test files, that value is the only difference from DuckDB. Two have a nested field, and load without it. `binary.parquet` has a zero byte, which no text can hold.
- Parquet's `INTERVAL` is unsigned and counts milliseconds, and pyarrow shows it as 12 bytes. Exports have text instead.
- The fuzzer found one fault in about two million runs: Thrift multiplies the size of a skipped map in an `int`. That size now has a limit.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Parquet

`format/parquet` reads and writes the files, and knows nothing of tables. `format/readers/parquet_records.cpp` makes records of them.
`typed_values.cpp` converts whole columns where the result is plain, and leaves every other value to be printed and parsed as in CSV. So both formats have one set of rules.

A reader holds one row group's metadata, and for each field a dictionary and a page. It learns their sizes from the pages' headers, and waits for that much room beside the [compression windows](../docs/internals/loading.md#http-uploads) before it reads them.

Whatever waits on disk is in a file without a name, so nothing is left after a crash. A node keeps it [where queries spill](../docs/reference/sql.md#memory-and-disk), under the same limit, and encrypted with a key that only that load has.
`millrace feed` uses `$TMPDIR`.

An export gathers a row group of up to a 256th of `--memory`, 32 MiB or about a million rows. It counts twice that among the node's [portals and cursors](../docs/guide/sizing.md#memory), and gets `53200` if they are full.
Integers and times are written as deltas, and strings with a dictionary if they repeat. A column chunk has no least and greatest value if it has a NaN, or if one of the two has over 256 bytes.

A `real` that fills a `double precision` keeps its exact value, and a decimal such as `101.00` fills an integer. Dates before 1582 are not moved from Spark's old calendar.
