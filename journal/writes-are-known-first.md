# A write is known before it shows

**Problem.** Testers found seven more ways in which a first final was short and named nobody, most of them without a fault: [history-3](bugs/history-3-steady-feeds-request-is-passed.md), [-4](bugs/history-4-young-stream-is-passed.md) and [-5](bugs/history-5-paused-transaction-is-forgotten.md), [followed-3](bugs/followed-3-late-row-frees-a-transaction.md) and [-11](bugs/followed-11-wide-tables-request-is-passed.md), [connectors-2](bugs/connectors-2-edits-hold-nothing.md), and [a split network](bugs/holds-2-writer-cut-off-from-the-clock.md).
This kind had come back after each of a dozen patches. Each time the clock learnt of a write a little late, forgot it a little early, or guessed that it did not matter.

**The rule.** No row is sent, and no client is told to go ahead, before the clock has heard of the write and logged its sender. Finals name the write until it is known to have ended, or its node has been silent for `feed_timeout`. Timers and guesses now decide only how long it is waited for.

## How the clock learns of a write

| option | cost | verdict |
|---|---|---|
| Close each gap by itself | None | That is what the dozen patches did |
| Every batch carries its write's identity, and partitions tell which writes a seal overtook | An end mark in each partition that a write touched, and a commit at the clock before each final that any write overlaps | Not built, though it was the plan. It names a write after the watermark has passed it, so it cannot make the watermark wait, and a table that limits lateness would still set the rows aside. It knows nothing of a `COPY` before its first row either. So announcements had to be mended anyway, and then it adds nothing while the clock answers |
| Announce and log every request | Two commits at the clock for each. `grid` would send 20 reports a second for each feed instead of 4 | Too dear for small writes and for live feeds |
| Announce in memory, and log in the clock's next round, as before | None | If the clock's leader is also the writer's node, a pause of that node loses the announcement. A client that writes in a loop is in the log for a small part of the time |
| **Announce each request, and let one log entry cover a busy sender's next writes** | One commit more for a lone write, and none in a loop | Chosen. Partitions stay the witnesses where the clock is out of reach |

The log says, for each sender, the time before which its rows lie. That is 10 s beyond its latest row, or without end for a stream or a transaction. A report waits for a commit only if it raises that, or ends it.
A sender whose requests are less than a second apart stays in the log between them. The price is a name on whole finals if its node and the clock's leader fail together within that second.

A feed's own process, such as the library, `millrace feed` or a Kafka reader, has `grid`'s path. While it is busy, each report announces one request in advance, and the requests that begin in the next second run under that number. So it sends no more reports than before, and the clock needed no change.
If a second sender reports progress for that feed, the watermark waits for up to two reports of the first. Such a process is neither logged nor named once it has gone, since whoever takes over its name sends its records again.

## History

Nobody can know whether a load will go on to live rows.

| option | verdict |
|---|---|
| Name no load of history, as before | One late row at the start of a transaction hid all its live ones |
| Name it from its first live row | Chosen for a named feed, which reports that row before it sends it. A backfill by `millrace feed` leaves live finals without a name. A window that closes before that first live row still lacks it |
| The same, but only beyond some thousand old rows | One more threshold for testers to step around |
| **Name it always** | Chosen for unnamed writes and transactions. Live finals then say that they did not wait for such a load, which is true. A resend holds nothing and is not named |

Whether it holds goes by the median of all its rows, against the watermark at its start.

## A sender that falls silent

Naming its writes for all of `feed_timeout` would mark five minutes of finals after every crash. So the clock asks the sender's node, after 750 ms of silence, which of its senders still write. A node that has restarted knows none.
A boot id in the nodes' reports was the other option. But only the nodes that follow a table report, and a delayed report of the old process could pass for a restart of the new.
A request whose rows had all arrived is named only as far as they go. A node that stays down with a stream or a transaction is named until `feed_timeout`, or until it is removed.

## Overtaken reports

Logging each report's age would cost a commit for each. Instead a report carries the term of its sender's last receipt, and a leader hears only those of its own term. That costs a sender one round trip after each election.

## What was deleted

The second in which a named request counted as announced, the report after a stream's first rows with its exceptions for steady and wide feeds, the judgement by a write's first and latest batch, and the search among absences for a stream that the watermark was passing.
Senders of earlier releases name no node, so they are still remembered for ten times their patience. Until an upgrade is finalized every write waits for its own log entry, or under layout 7 for none.

## Measured

Three nodes shared four cores of a very busy machine, so only large differences mean anything. The programs before and after ran alternately, three times each. Times are medians in milliseconds, from one connection.

| write | before | after |
|---|---|---|
| A lone `INSERT`, 1.4 s after the last | 6.9, 9.9, 14.3 | 7.6, 10.6, 16.1 |
| `INSERT` in a loop | 3.6, 22.4, 6.6 | 3.3, 2.6, 3.7 |
| `BEGIN`, `INSERT`, `COMMIT` in a loop | 4.5, 5.1, 8.5 | 3.9, 2.8, 4.5 |
| `COPY` of one row in a loop | 4.0, 4.3, 6.3 | 3.8, 2.2, 4.5 |
| `UPDATE` of one key in a loop | 8.6, 7.5, 11.2 | 6.7, 8.7, 8.2 |
| A named feed's HTTP request in a loop | 3.7, 4.0, 5.9 | 2.8, 4.5, 3.0 |

So a lone `INSERT` takes 0.7 to 1.8 ms longer here, and on a slower disk one commit longer. Loops are no slower, since their ends no longer wait for the log.
In `grid` with 40 feeds and 200,000 meters, the nodes sent 54,121, 54,458 and 56,011 messages in 25 s, against 53,957, 54,053 and 55,468 before. That run is too small to show a cost in processor time.
A steady feed that goes through a node now pays one report for each request. One whose requests are over a second apart pays two commits at the clock for each. Neither was measured at size.

## What is left

- Named loads of history, two processes under one name, and a stream that begins while no node reaches the clock [were mended later](bugs/unnamed-writes-loads-and-shared-names.md).
- On a new table, a load that was given a feed's name still counts as a feed that has kept up, and holds live finals.

## A wrong guess

Two tests of a clock without a majority began to fail, and the new commits were blamed. The wait for that clock had in fact always run to 2 s with bad luck, since each silent replica took its own second. They are now probed together.
