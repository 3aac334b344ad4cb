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

The shortcut takes only what it is sure of and falls back otherwise, so the planner alone decides what is an error. A batch still binds each row,
at 40 µs; binding once over a column of parameters is the next step.

## Memory

On a node with `--memory 256MiB`, by its peak resident size:

| | before | after | fix |
|---|--:|--:|---|
| 200 uploads of 3.8 MB at once | 246 MB | 110 MB | Uploads share a tenth of the memory by taking smaller pieces; the socket's reads had to shrink with them |
| 8 MB of SQL, all constants | 3,353 MB, 27 s | refused in 0.1 s | Tokens are estimated before parsing, at 450 bytes each |

Making uploads wait for a slot was rejected: an endless stream would hold its slot for ever, and a partition without a majority would delay other tables'
senders. The price of sharing is small batches under pressure: those 200 uploads took 22 s instead of 9.

## Tokens are signed, not stored

A token is a user and an expiry under a key derived from the password's verifier. It needs no catalog write, and works on every node at once. It cannot be
revoked alone: changing the password revokes them all.
