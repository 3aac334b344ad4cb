# A short first final is wrong on any table

**Problem.** [0.5.0 cut the holds back](simpler-holds.md), on the ground that a wrong guess now costs only a restatement. Three scripts that pass on 0.4.0 then failed: user-4, earlier-1 and earlier-2.
The ground was wrong twice. Every upgraded table sets late records aside, and on other tables people act on a first final that names no missing feed.

Each choice below is between a final that may be short and one that may be late. The late one was chosen.

## Overlapping writes

| option | verdict |
|---|---|
| Hold at the feeds' progress, as 0.5.0 did | The second of three `COPY` statements had 2,000 of 4,000 rows in its first final |
| Never give way | A busy table gets no finals |
| Give way only where late records are saved | It leaves the short final on default tables |
| **Give way from the fifth of a chain, as 0.4.0 did** | Chosen. Finals of such a table come up to four writes later. It was later [replaced](holds-by-known-rows.md) |

The first try put back only the depth. A unit test then showed that one writer's loop of transactions stopped the watermark, since each began before the clock's next round. The rule that moves it as a hold ends had been deleted with the depth, and came back too.

## A failed load without a name

Something must stay open, and the second run must find it.

| option | verdict |
|---|---|
| Name the feed by host and paths, as 0.4.0 did | It needs a claim on the name, and fails when two loads of a path overlap. It misses standard input and a mended copy, and takes tomorrow's export at the same path for today's |
| Keep the random name open, and print it | The same command would never release it |
| Keep the random name, and let the clock tell failed feeds from running ones | It needs a new field, so it would not work before an upgrade is finalized |
| **Hand over to a stand-in, named by a hash of the input's first key** | Chosen. A mended file begins as the broken one did, whatever its path or host. Running loads never share a feed, and no message changes |

The hash has 24 bits, because a feed's name outlives an erasure and must not tell the key. A failed load of history leaves no stand-in, since nothing waited for it.
A load that is killed still loses its feed after 30 s, and finals name it.

## A load that begins before the first watermark (hold-1)

Treating it as history was considered and not built. Finals come in order, and a write holds the watermark until it ends. A live final before that end therefore needs the load's windows to be final first, without the rows that are yet to come.
Two days' files that are loaded side by side into a new table would get short finals in just that way. So it stayed a known issue, until [such finals named the load](bugs/hold-1-first-load-holds-live-finals.md).
