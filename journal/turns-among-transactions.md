# The watermark takes its turn among transactions

**Problem.** Since [the watermark passes no running write](holds-by-known-rows.md), a transaction holds it where it is. A pool without autocommit, which is psycopg's default, always has one open. So 24 connections got no final in 15 s, or three in 10 s when chance left a gap, where 0.5.1 gave every one.

| option | verdict |
|---|---|
| Tell users to turn autocommit on | The default must work |
| Let new transactions hold only from where the watermark was due, as 0.5.1 did | It passes running writes |
| **After a second, let new transactions wait until the running ones have ended** | Chosen. Stragglers had that turn already |
| Let a turn last as long as the pool's transactions do | Not built. It would serve transactions of several seconds, and make every writer wait that long |

## The details that mattered

- A transaction asks before its first statement begins, so a `COPY` has not yet been told to start. That statement then needs no report of its own, and the round trips stay the same.
- Its later statements never wait, since the turn waits for them.
- A write that waits holds the watermark where the turn leads. So the watermark goes only as far as was due before the write came.
- No turn begins behind a write that is over a second old, so a long transaction costs the others a second once at most. The turn begins with the very report that ends that write. A round later, its client would have begun the next.
- A script that opens each transaction before it commits the last makes every turn fail. So the pause between turns doubles, up to 16 s. The chain holds finals until `feed_timeout`, and they name it.

## Measured

Three nodes and 24 clients shared four cores of a busy machine, with 10 ms added to each sync. A write had 20 rows, and windows were a second long. The two programs ran alternately, three times for 8 s. A final's delay runs from its window's end plus the lateness.

| writers | program | writes a second | acknowledgement, 99th percentile | slowest final |
|---|---|---|---|---|
| `BEGIN`, `INSERT`, `COMMIT` | 0.5.1 | 549, 522, 550 | 76 to 83 ms | 0.89 s |
| | This | 515, 551, 539 | 96 to 101 ms | 1.7 s |
| `INSERT` | 0.5.1 | 645, 704, 641 | 63 to 69 ms | 0.90 s |
| | This | 580, 592, 608 | 99 to 120 ms | 0.86 s |
| HTTP | 0.5.1 | 744, 801, 760 | 50 to 58 ms | 0.99 s |
| | This | 622, 636, 621 | 92 to 109 ms | 0.86 s |

Plain writes take no turns here. They are 5 to 20% slower than in 0.5.1 because a sender's last write is answered only once the clock has logged its end. Without that wait, two noisy runs gave 525 and 655 `INSERT`s and 804 and 739 posts a second, against 566, 476, 563 and 611 with it. The wait stays, since a crash just after the answer would otherwise put a name on whole finals for 30 s.

Harder pools ran once, for 10 s. No final was short or had a name.

| pool | finals | slowest | writes that waited out a failed turn |
|---|---|---|---|
| One client's transactions take 3 s | 8 | 3.9 s | 23 of 3,700, which is one turn |
| One transaction stays open | 0 | | 0 of 6,060 |
| All take 0.5 to 0.8 s | 6 | 3.7 s | Not counted |
| All write two tables, half of them in the other order | 7 | 5.1 s | 72 of 2,270. The two turns wait for each other |
| All take 1.5 to 2.2 s | **0** | | Not counted |

The last waits for `feed_timeout`, as overlapping streams do.

## During an upgrade

Layout 7 has no fields for asking and waiting, and a cluster may stay on it for days.

| option | verdict |
|---|---|
| Keep 0.5.1's rule until `--finalize` | Short finals without a name |
| Pass all young writes at a turn, and name them | Every final of a busy table has a name for those days |
| **Carry the question and the answer in older fields** | Chosen, for nodes of this release: `turns_in_layout_7.h` |
| Delay the answer to a node of 0.5.1 | It has one report in flight, so its commits would wait too |

A node of 0.5.1 cannot be made to wait, so a turn passes its young writes and finals name them. That ends with the last such node. While the clock's leader is of 0.5.1, that release's rule applies.
With the real 0.5.1, the slowest final of a pool took 1.8 s with only the clock's node upgraded, 1.1 s with all but that one, and 1.9 s with all.
