# The SQL and HTTP ports

## Asio reports readiness; the socket reads and writes itself

A task is cancelled by destroying it. An Asio read in flight would then write into a freed buffer. So `Socket` only waits through Asio, and makes
the system call or the OpenSSL call itself. Beast is used for its parser alone. A side effect is that `Socket` is a small interface, and the fuzzer
drives both protocols against a simulated cluster through it.

## Clients' catalog queries are reworded, not answered

psql, JDBC and Grafana send SQL with arrays, OID casts and catalog functions. The options were to build all of that into the engine, to recognise whole
queries and answer them by hand, or to replace just those phrases and let the engine run the rest over plain tables. Whole queries differ with every flag
and pattern, and answering by hand means writing their filters a second time. About fifty phrases cover them. The cost is that a new client version can
need more: psql 18 needed four beyond psql 15's.

## The worst way in was a driver's batch

Timing every way in and out (`bench/ways.py`) showed two gaps, both in `INSERT`:

| | before | after | cause and fix |
|---|--:|--:|---|
| psycopg's `executemany`, rows a second | 263 | 14,900 | Each Execute waited for its own commit. Those that have arrived together now share one |
| 1,000 rows of literals, µs of server CPU a row | 57 | 9.9 | 40% was packing and unpacking libpg_query's tree, and 16% binding. Such a statement now runs as a `COPY` |

The shortcut takes only what it is sure of and falls back otherwise, so the planner alone decides what is an error. A batch of `VALUES ($1, ...)` is bound
once and converted by column, where binding and converting each row had been over a third of its profile.

## Memory

On a node with `--memory 256MiB`, by its peak resident size:

| | before | after | fix |
|---|--:|--:|---|
| 200 uploads of 3.8 MB at once | 246 MB | 110 MB | Uploads share a tenth of the memory by taking smaller pieces; the socket's reads had to shrink with them |
| 8 MB of SQL, all constants | 3,353 MB, 27 s | refused in 0.1 s | Tokens are estimated before parsing, at 450 bytes each |

Making uploads wait for a slot was rejected: an endless stream would hold its slot for ever, and a partition without a majority would delay other tables'
senders. The price of sharing is small batches under pressure: those 200 uploads took 22 s instead of 9.

`tests/limits/test_memory.py` then found what sharing leaves out. The largest node's peak, in MB, with two workers:

| | before | after | fix |
|---|--:|--:|---|
| 200 senders of 900 KB records | 347 | 179 | A record longer than its piece waits for 4 MiB, all at once, so that no two wait for each other |
| 20 zstd bodies with 32 MiB windows | 838 | 171 | The window is charged from the frame's header. Charging it after the first step still gave 339: it was made of pages that were resident already |
| 1,000 stalled statements | 980 | 182 | Anything under 1 MiB had been free |
| 1,000 stalled heads | 474 | 116 | Likewise |
| Three 50 MB `CopyData` messages | two refused | 97 | They are taken in parts |
| 32 senders flat out | 287 | 161 | Only 155 MB was live. Freed pages are purged from a thread of their own, and a small node uses no huge pages |
| 300 queries that nobody reads | 527 | 335 | Rows are encoded 64 KiB at a time. It fell below the limit once scans streamed in pieces too |

Two workers hid the largest escape. With the default 22 for each of three pools, three nodes of 300 MiB under native overload held 1,900 MB between them,
while a heap profile showed 240 MB live in one. Each worker's cache in jemalloc holds tens of megabytes: with `tcache_max:4096` the three held 860 MB.
Large caches pay when memory is ample, so workers empty theirs after each job only once the node is past 40% of its limit.
That left a peak of 432 MB, and 322 MB with two workers, so by default a node has no more than one for each 128 MiB. Both are still over the limit of 315 MB.

## Tokens are signed, not stored

A token is a user and an expiry under a key derived from the password's verifier. It needs no catalog write, and works on every node at once. It cannot be
revoked alone: changing the password revokes them all.
