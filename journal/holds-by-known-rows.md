# The watermark passes no running write

**Problem.** From the fifth of a chain of overlapping unnamed writes, a write let the watermark pass it ([clients-11](bugs/clients-11-overlapping-copies.md)). That had a proof that no fix exists: a write may send any time, and on a busy table one always runs.
Two more cases turned up on real processes ([judged-4](bugs/judged-4-short-final-names-no-feed.md)). In all three a first final was short and named nobody.

The proof's premise is false for most writes. An `INSERT` or a small request has all its rows before it sends one.

**The rule.** The watermark passes no running write, unless finals name it. One place keeps it: every move asks `Holds::passed_in`, so a timeout, a seal and a node that has gone need no code of their own.

## What a write holds

| option | verdict |
|---|---|
| Give way from the fifth of a chain, as before | Short finals without a name |
| Every write holds the watermark where it is | A busy table gets no finals |
| **A write with known rows holds at its earliest** | Chosen. Streams and transactions hold where it is |
| Let a known write ignore its rows behind the feeds' progress | It keeps finals prompt, but passes running writes: it is the hold of 0.5.0, which made half a `COPY` late |

A request does not know that it is whole until its input ends, so it keeps up to eight batches back for 250 ms, and is not reported meanwhile. Without that, some request on a busy node is always between its beginning and its end of input, and pins the watermark.

## Stragglers

The plan was "at its earliest row" and no more. That fails twice.

- A row that is behind the watermark already would pin it. So only rows from the watermark on count, and the clock's receipt tells the sender where that is. Before an upgrade is finalized a receipt cannot, and the sender asks once a second.
- A meter whose clock stands still puts a row just at the watermark into every write. With a few such senders one of them is always running.

| option for the second | verdict |
|---|---|
| Leave it to `feed_timeout` | Five minutes without finals, for one broken meter in each sender |
| Pass such rows after a second, and name the write | It passes a running write before the timeout |
| **After a second, let new writes wait until the running ones have ended** | Chosen. It is how a lock lets a writer in among readers. The rows are then late, as they would be had they come a moment later |

At first no such turn was taken among transactions, which left a pool without autocommit with no finals. [Now it is](turns-among-transactions.md).

**Measured** on three nodes that shared four busy cores, with 10 ms added to each sync, windows of a second, and 15 s for each load. The delay runs from a window's end plus the lateness.

| unnamed writers | finals | median delay | worst |
|---|---|---|---|
| 12 `INSERT` and 12 HTTP, 20 rows each | 14 | 0.68 s | 0.77 s |
| The same, each with a row that is 40 s old | 14 | 0.72 s | 0.77 s |
| 8 HTTP, 40,000 rows each | 14 | 0.80 s | 0.93 s |
| 24 of `BEGIN`, `INSERT` and `COMMIT` | 0 | | |

## When a chain times out

Each write of a chain is young, so ages say nothing. The clock remembers since when the watermark has been due at each time, and goes as far as it was due a timeout ago. Jumping to the present instead would pass the rows that are being written just then, and finals would come in bursts.

## One feed on several nodes

| option | verdict |
|---|---|
| Keep the later progress back in the clock | It has been acknowledged, so it would have to be logged too |
| Refuse it, as a node does for its own requests | After a crash, every reply would wait 3 s for the dead node |
| Announce each request before it writes | A report costs as much as several hundred records |
| **Take the progress, and let the earlier request hold the watermark at what it was** | Chosen. A feed with one sender pays nothing |

A request with all its input is known to the clock within 250 ms. One with more to come is reported as soon as its first rows are saved, since only then can a client know that it has begun.

## A node that stops answering

It may be dead or paused, and finals cannot wait to find out. Failing the write when the node returns would keep the rule in name, and tell no subscriber. So finals name it, for 30 s after a short write and five minutes after a long one.
The cost is names on finals that are whole. A named request whose input had all arrived is left out, or every failover would mark the finals of a feed that has resent everything.
A write that the clock's log knows of is answered only once its end is logged too. Otherwise a crash just after the answer named it.

## Formats

A known write is told by two maps that reports already had: `earliest` and `typical` give its span. A clock of 0.5.1 reads that rightly too. So busy tables keep moving before `--finalize`. Names for a failed request on another node begin after it.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. [Several have since been replaced](writes-are-known-first.md).

### Holds

Each sender tells the table's clock of its running requests four times a second, and of an unnamed one before its first row is sent. Whenever the watermark passes times that such a request may still write, finals name it.

- An unnamed request keeps its first eight batches back for up to 250 ms, so that a short one is known whole before it begins.
- Writes that overlap without a gap time out together: the watermark goes as far as it was due `feed_timeout` ago.
- When unnamed writes have kept a move back for a second, it takes its turn. New transactions, and new writes with known rows before it, wait until the running ones have ended, for at most a second. No turn begins while a write that is over a second old is in the way. After two that fail, the pause between turns doubles, up to 16 s.
- A node of 0.5.1 cannot be made to wait. So until an upgrade is finalized, a turn passes the young writes that never asked to begin, and finals name them.
- A sender that stops reporting holds for 3 s more, or for 30 s if a stream of it had run for two. A new leader of the clock waits only for the rest of that. Finals name its writes for ten times as long, since it may only have paused. That leaves out a named request whose input had all arrived, because its client sends that again elsewhere.
- Reports can overtake each other, when one waits behind a cut link. Each has its sender's age, and only the latest says which writes are running.
- Records wait 1.5 s for a clock that does not answer. Their sender, be it a node or a client, then reports through three nodes of the table, and goes on unannounced only if those get no answer either. A new leader gives senders 600 ms to report, and waits as above for those that the last one knew of.
- Rows that go unannounced name their sender, and their partition tells the clock in its stead (`partition/routing/unheard_write.h`). If the clock does not answer the partition either, that logs the sender with the rows, and gives no later time to a final until the clock has heard. The watermark then waits 3 s for the sender's own report. Finals name whatever it passes without one, or had passed already.
