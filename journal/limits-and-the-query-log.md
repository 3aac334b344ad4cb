# Limits and the query log

## The problem

`ALTER ROLE analysts SET statement_timeout = '20s'` was only a default. A tester of 0.5.1 typed `SET statement_timeout = 0`, and could make that permanent. No history of queries was kept, and no metric named a user.

## Limits

They are among a role's settings, so backups, the audit log and psql's `\drds` needed no work. They are stored as numbers, so that the catalog can find the strictest without SQL's units.
A session reads them again at each statement. A change waits for all nodes, as a revocation does.

| where a query holds its place under `max_queries` | verdict |
|---|---|
| While it computes a batch, as for a node's 16 turns | Any number of large exports would interleave |
| While its rows are open | A second cursor, or the second query of one `UPDATE`, would wait for its own session |
| **From its statement's first query to that statement's end** | Built |

A time limit that ended subscriptions would have kept limited operators from following views in SQL, and exempting them would have let any query escape by naming `subscribe()`. So the clock stops only while the subscription waits for events.

## Adding up what a statement cost

| option | against |
|---|---|
| Put the time in each fragment's reply | A statement that is cancelled gets no replies, and those are the dearest |
| Have each node log its own part, and join them when the log is read | A second entry for each point read, and a join of all nodes' logs in memory |
| **Each node counts by statement, and reports once a second. A reader has them all report first** | Built. A short statement sends no message of its own |

## Constants

The log must never hold a constant, or erasure would have to reach it. So the text is changed as the statement starts, and not when the log is read.
libpg_query's `normalize` parses the text again, and parsing was [19% of a point read](fair-shares-of-workers.md#point-reads-are-no-faster). A scanner of 120 lines does it instead, and is fuzzed against the parser's own.
That found one fault in 2.8 million inputs: a lone `$` was taken for a quote.

In a profile of three nodes under point reads, the functions of the log, the limits and the scanner took 0.7% of the samples themselves, without what they allocate. The old and new programs were not timed against each other.
With both `max_queries` and `max_statement_time`, a point read took the client's node 383 to 410 µs, against 372 to 407 without. Reading and grouping a full log of 13,000 statements took 30 ms.

## What stands in the way

`cpu_seconds` has only the query workers' time. Windows that a read has computed on demand are shared among readers, and nothing divides their cost.
A subscription's time limit starts anew at each delivery, so one that replays many windows can work for longer in all.
