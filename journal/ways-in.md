# Text is cut in runs and read by the vector, and no odd input may lose by the frames

**Problem.** With frames, a record's way from a native feed became cheap, so what a node adds for text (parsing and packing) became a
large share. And the frames had been tuned on one schema: other inputs might have become slower than in 0.2.0 unseen.

All figures are from a shared host at a load of 60 to 100, where only runs side by side can be compared.

## Parsing and packing

One thread read 397,500 `grid` records as bodies of 3,750, each with a new reader, and packed each into 64 frames. Times are the best of 12 for each body.
Instructions are callgrind's, which runs the AVX2 code. The frames' checksum is the same before and after.

| a record | ns before | ns after | instructions before | after |
|---|--:|--:|--:|--:|
| CSV | 107 | 58 | 1,720 | 825 |
| `COPY` CSV | 96 | 52 | | |
| NDJSON | 148 | 75 | 2,175 | 1,312 |
| Packing frames | 25 | 17 | 311 | 191 |

The changes went in together, so only the packing has a figure of its own. In order of their share of the profile:

1. **Values are read eight rows at a time.** A column's cells are copied into arrays of words, and the rest has no branch and no table, so the compiler
   vectorises it. The longest cell of 64 decides between one, two and three words. A timestamp needs only its first row's day, where it
   had needed its predecessor's minute: each delayed record had sent two to the general parser.
2. **Lines are cut in runs,** straight into the cells, in one function compiled for the widest vectors. Before, each had a virtual call, was cleared, cut into a list, checked for blanks and copied.
3. **NDJSON is cut as CSV is,** at commas, and each piece is compared with the `"name":` that was learnt from an earlier line. Counting the line's quotes shows that no string hid a comma.
4. **Text that is not compressed is read where it lies.** The copy was also a first touch of memory for each request, 3% of a node's CPU in a short run.
5. **Integers are packed in groups** of 8, 4 or 2 before each store, and a tiny dictionary is packed once for a batch.

**The roofline** (calculated) is about 250 instructions for this CSV line, or 15 ns: 20 to scan 77 bytes, 80 to note ten fields, 70 to fetch their words, 40 for the arithmetic and
40 for two strings. Cutting is now 25 ns of the 58. It is bound by latency, since a line's start is known only once the line before has been scanned.
An index of all delimiters, made ahead of the lines, would break that chain, and might save 10 ns. It was not built.

In a cluster, `--via csv` adds about 60 ns of parsing, 22 of packing, 6 of routing and 19 for the request, besides the kernel's reading of the socket.

**What gave nothing.** Taking 128 bytes a step, so that the loop over fields has a fixed count and is never mispredicted: no change, as the extra
instructions cost what the branch had. **Not tried:** packing frames on the parser's worker. A retry needs the batch anyway, and packing in a cluster
takes only 5 ns more than with a warm cache. It would take 28 ns a record off the event loop, which matters for the peak and not for CPU.

**A wrong belief.** `[[gnu::flatten]]` was taken to inline everything below a function. Clang inlines one level, so the readers of decimals and times were calls.

## The whole job

`bench grid --meters 10000000 --speed 3 --seconds 45`, with six nodes that were not pinned and 600 views. One run each, both releases at once, in ns a record:

| way in | 0.2.0 | now | of which the event loop | and parsing's workers |
|---|--:|--:|--:|--:|
| Native, each feed with its own connections | 1,222 | 1,023 | 640, now 498 | |
| CSV | 1,632 | 1,358 | 893, now 813 | 249, now 155 |
| `COPY` | 1,743 | 1,475 | 1,034, now 942 | 217, now 147 |
| NDJSON | 1,901 | 1,607 | 970, now 885 | 323, now 203 |

**That is 1.2 times 0.2.0, and the aim was twice.** Parsing is a ninth of what is left. The loops are three fifths, and their profile is flat: sending takes 11% of all CPU,
proposing 7%, waiting and waking 6%, applying 6%, and routing and packing 6%. A node that takes text also does a native feed's work: it sends each request's frames to five others, and hears their answers.

## Other inputs

Three nodes, 12 views, runs of 6 to 12 s beside 0.2.0, in ns of server CPU a record. Runs so short and small are mostly fixed costs, so they show
a loss but understate a gain.

| input | 0.2.0 | now |
|---|--:|--:|
| `grid`, 1M records/s | 1,438 | 1,267 |
| Hot keys | 1,924 | 1,688 |
| Text key | 2,565 | 2,262 |
| Key of four columns | 1,825 | 1,492 |
| 100 more columns | 16,865 | 13,798 |
| The same, as CSV | 31,587 | 25,333 |
| 20% resends, before the change below | 1,710 | 1,648 |
| 2,000 feeds, as CSV | 8,811 | 7,195 |
| One row a request | 349,000 | 314,000 |
| The same, as CSV | 473,000 | 413,000 |
| A load of CSV | 959 | 653 |
| A load with `jsonb`, by `COPY` | 3,412 | 2,714 |
| `INSERT` of 1,000 rows | 3,578 | 3,366 |
| `executemany` | 19,626 | 20,146 |
| A lone write's median delay, ms | 9.0 | 8.3 |

Loads of only a million records differed by a third either way, so the two loads above are of five and two million.

**A false alarm.** Native feeds at first looked 37 to 52% dearer with 2,000 feeds or one row a request. 0.2.0's benchmark shares connections between
feeds, and ours does not. With a sender's thread for each feed in 0.2.0, tried with 200 and 400 feeds, it is the dearer one.

**The table's clock was quadratic in feeds,** in both releases. Each command walked all feeds twice, with a look-up by name for each, so while 2,000 feeds opened it took a fifth
of the cluster's CPU. It now keeps a bound on the oldest word, and a set of the feeds with news.

**A duplicate cost about 900 ns to admit** on that host. Both rows were made into batches, a `Column` for each value, only to be found identical.
They are now loaded as plain cells, and made into batches only if those differ. At 40% resends, side by side, admission's samples fell from 2,690 to 1,540.
What is left is mostly cache misses, one for each column of the held row.
