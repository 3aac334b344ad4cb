# A backstop behind the pools of memory

Figures are the peak resident MiB of the largest of three nodes with `--memory 256MiB` and two workers.

## The problem

Each pool counts what its users tell it, and every round of testing has found something that nobody told. Three more turned up in an hour of trying: results with long rows, a crowd of clients that never read, and the catalog's parcels. Nothing stood between such a miss and the limit.

## What was built

The allocator already looked at the process's size after each megabyte, and [gave back its free pages](free-pages.md) near the limit. What is resident after that is in use, whoever counts it. Three marks now act on that figure.

| mark | of 256 | what happens |
|---|--:|---|
| near | 224 | Bulk loads, queries and reads of pages begin one at a time. Queries spill sooner |
| full | 235 | The largest job of a query or load is stopped. An allocation of 1 MiB or more in such a job fails before it is made, or waits for a larger job to end |
| brink | 240 | In a crowd of queries, any job that keeps over 32 KiB fails |

Feeds with names, replication, flushes and views never wait for these and are never refused, so the memory above the marks is theirs. Nor is a statement that has begun to change records and must compute again, which would be left half done.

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
| Throw from any allocation | Rejected. Small ones are made in destructors. Only buffers and tables ask for a megabyte |
| The brink for all queries | Built, and then limited to crowds. A node whose flushes fail stays past its limit, and would have failed every query that it has a part of |
| The brink for loads | Built, and taken out. Each of their batches waits for a turn, so they make no crowd |

## Finals

A merger now reserves what a final's assembly takes before it begins. While the views' memory has no room, large finals go one at a time. The reservation is on the node's budget and not the views', since a set that fits would otherwise be suspended for another's final.
No load was found that passes the limit without this, so it has no test that fails without it.

## What still counts afterwards

`MemoryCharge::set` cannot refuse. Most of its callers check a bound of their own first, or evict or spill at once. These do neither, and only the backstop makes way for them:

- The hashes of erased keys, which a replica must hold to refuse them.
- Copies of small dimensions, and the plans of views, which the catalog limits. A restore of large views took a node of 128 MiB to 165.
- Unflushed rows on a node whose flushes keep failing. One reached 401 MiB.
