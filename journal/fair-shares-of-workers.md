# Users share a node's workers

## The problem

An operator's query of 6 ms took 3.7 s beside one analyst's four reports, and 32 s beside sixteen. Long queries' jobs took turns by their number and not
by their time, and a short query's jobs joined the workers' queue behind whatever was in it.

## Options

| option | verdict |
|---|---|
| Settings for each user: priorities, limits, pools | The default must be right without them. They can be added at `Admission::run_job`, which sees every job's user and time |
| Estimate a query's cost from its plan | Indexes, summaries and cutoffs make sizes say little |
| One queue in order of each user's time | A short query still waits for a job to end at each of its steps, and for a slow expression's whole job |
| That queue twice: for a query's first 20 ms, and for the rest, each with threads of its own | Built. The kernel runs a newly woken thread at once |

A job now ends after 5 ms by the clock, and no longer after 20 ms of processor time. One that is slow or stuck loses its place in the queue after 25 or 300 ms.

## What it gained

Three nodes shared four cores of a busy machine, with 38M readings.

| | before | after |
|---|--:|--:|
| A query of 5 to 9 ms, beside another user's 16 reports | 32 s | Median 16 ms, and at most 42 in 40 runs |
| The same, by the reports' own user | | Median 20 ms |
| A query of 75 ms, beside them | | 140 to 190 ms, which is its half |
| `COPY` of 12.7M records, now formatted by up to 8 jobs | 7.6 s | 2.6 s |

The figures before are from another run, on more records.

## What it costs ingest and finals

Three nodes with `--threads 2` shared two cores of a very busy machine. They took 10,000 records a second for 20 views, for 20 s, beside 20 analysts who never paused.
The old and new programs took turns. They differ in much else too, so the pool's 2n+1 threads are only the likeliest cause. Times are in milliseconds.

| analysts' queries | program | acknowledgements: median | 99th percentile | finals: median | 99th percentile | queries answered |
|---|---|--:|--:|--:|--:|--:|
| Mostly long, two runs | before | 10 and 8 | 34 and 24 | 70 and 75 | 120 and 96 | 501 and 594 |
| | after | 12 and 12 | 116 and 45 | 99 and 84 | 158 and 145 | 794 and 988 |
| Mostly short, one run | before | 8 | 48 | 75 | 1,075 | 2,561 |
| | after | 9 | 28 | 72 | 112 | 3,770 |

So beside long queries both are somewhat later, and the analysts get 60% more done. In an earlier run without finals, the worst five seconds' 99th percentile was 33 ms before and 274 ms after.

## Point reads are no faster

The aim was 10,000 a second through one node. They stayed at 2,600 to 3,100, on those shared cores. The client's node's loop is the limit, and its profile is flat:

| part of the loop's time | share |
|---|--:|
| Parsing, and freeing the tree. Two thirds of it is libpg_query's way through Protobuf, whose node has 240 fields | 19% |
| System calls, mostly to send | 19% |
| Planning, dispatching and sorting the one row | 14% |
| Binding | 5% |
| Looking up settings | 3% |

The rest is messages, timers, and the node's own third of the scans. A cache of parse trees by a statement's shape would save a fifth at most, and was not built.
Three times the rate needs sessions on several threads, or a route for point reads that passes the planner by. Until then, clients can spread over the nodes. Some small costs were [trimmed later](point-reads.md).

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Taking turns

A node runs 16 queries at a time and queues 1,000 more. Any beyond those get `57P03`.
A short query does not wait in that queue: it is tried at once, and waits only if it needs over 0.25 s or a sixteenth of its memory limit.
Users share the turns equally, and 8 more are kept for users with no query running.

On each node, all work on a query passes through `Admission::run_job` in jobs of about 5 ms, which includes formatting its result. A free worker goes to
the user whose jobs have had least processor time, and to that user's youngest query. A user earns nothing by being idle. A query's first 20 ms
have threads of their own, so they wait for no long query. All these threads yield to those of ingest and finals.

A large result counts with a few MiB until its client has read it, and
while such results fill that share, more are refused with `53200`.

A timeout or a cancel stops a query's work on every node, also in the middle of an expression. A step that takes over 0.2 s of processor time
gives its worker's place to a new thread, so slow queries hold up neither others nor finals. A node allows one such step for each 32 MiB of `--memory`, up to 256.

Without room to spill, a plain scan goes on without holding pieces back, and fails with `57P03` if it then loses a node. Spill files have
no names, so their space comes back when the query ends or the process dies. `query_spill_bytes` in `/metrics` shows it.

A user's `millrace.max_queries` is a queue ahead of these. A statement holds its place there until it ends, so the several queries of one `UPDATE` cannot wait for each other.
