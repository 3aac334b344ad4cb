# A backstop behind the pools of memory

Figures are the peak resident MiB of the largest of three nodes with `--memory 256MiB` and two workers.

## The problem

Each pool counts what its users tell it, and every round of testing has found something that nobody told. Three more turned up in an hour of trying: results with long rows, a crowd of clients that never read, and the catalog's parcels. Nothing stood between such a miss and the limit.

## What was built

The allocator already looked at the process's size after each megabyte, and [gave back its free pages](free-pages.md) near the limit. What is resident after that is in use, whoever counts it. Three marks now act on that figure.

| mark | of 256 | what happens |
|---|--:|---|
| near | 224 | Bulk loads, queries and reads of pages begin one at a time. Queries spill sooner |
| full | 235 | The largest job of a query or load is stopped. An allocation of 256 KiB or more in such a job fails before it is made, or waits for a larger job to end |
| brink | 240 | In a crowd of queries, any job that keeps over 32 KiB fails, and so does any such allocation |

Feeds with names, replication, flushes and views never wait for these and are never refused, so the memory above the marks is theirs. Nor is a statement that has begun to change records and must compute again, which would be left half done, or a definition, which may be what frees the node.

## What was tried

| step | 40 results of 14 MB | 900 unread results, with rows of 1 MB | of 100 kB | of 1.8 MB |
|---|--:|--:|--:|--:|
| Before | 1,674 | | | |
| Turns, and stopping the largest job | 315 | | | |
| Long rows reserved, and encoded on workers | 177 | 345 | 393 | 812 |
| A stopped job fails at its end too, and the brink | | 243 | 243 | 250 |

I expected stopping the largest to be enough. But all 900 were admitted while the node was empty, none was large, and most jobs had ended before they looked at their flag.

| option | verdict |
|---|---|
| Admit nothing at all near the limit | Rejected. A node that views keep there would answer no query. One at a time takes little, and is stopped if it grows |
| Make each job wait near the limit | Rejected. The jobs that would free memory wait too |
| Throw from any allocation | Rejected. Small ones are made in destructors. Only buffers and tables ask for 256 KiB. I began with 1 MiB, but sixteen workers that each asked for a little less took a node to 278. Now it is 243 |
| The brink for all queries | Built, and then limited to crowds. A node whose flushes fail stays past its limit, and would have failed every query that it has a part of |
| The brink for loads | Built, and taken out. Each of their batches waits for a turn, so they make no crowd |

## Finals

A merger now reserves what a final's assembly takes before it begins. While the views' memory has no room, large finals go one at a time. The reservation is on the node's budget and not the views', since a set that fits would otherwise be suspended for another's final.
No load was found that passes the limit without this, so it has no test that fails without it.

## Cost

The machine was shared, with a load of 80 to 140 on 32 cores, so these are shares of profiles and processor times. The benchmarks had three nodes of 1 GiB, 1M meters, 100 views and four analysts for 25 s. Nothing waited or was stopped in them.

| load | cost |
|---|---|
| `hub` | 5 of 86,000 samples were in the new functions. The allocator's hook, which was there before, had 0.17% |
| `grid` | 2 of 19,000. The hook had 0.29% |
| `SELECT 1` | 0.19 to 0.27 ms, against 0.24 to 0.30 |
| 600,000 records in 100,000 groups | 30 to 33 ms, against 29 to 53 |
| A result of 600,000 rows | 95 to 125 ms, against 118 to 178 |

The queries ran three times on each program, in turns. The newer one has other changes too, so they show only that the cost is under the noise. None of this was measured at full size.

## What still counts afterwards

`MemoryCharge::set` cannot refuse. Most of its callers check a bound of their own first, or evict or spill at once. These do neither, and only the backstop makes way for them:

- The hashes of erased keys, which a replica must hold to refuse them.
- Copies of small dimensions, and the plans of views, which the catalog limits. A restore of large views took a node of 128 MiB to 165.
- Unflushed rows on a node whose flushes keep failing. One reached 552 MiB, since `is_too_full_to_replay` lets a node that is stuck replay its log without a bound. I did not change that: a start or a read may depend on it.
