# The cluster's time is an interval

## The problem

An hour of the fault run (seed 62, five nodes) failed 51 of 22,130 checks of a view's read. A newest window was absent, mostly within 2 s of an outage's end.
The first guesses were a lagging table clock and a late fix to the mergers. Both were wrong: 310,054 checks of reads alone, under 220 faults, all passed.

One guess at the time served two opposite needs. Saving a record needs a time that is surely not ahead, and cutting off a read needs one that is surely not behind.

| fault | trigger | effect |
|---|---|---|
| A leader fell back on its own wall clock a second after its start | One clock of five is 400 days ahead, and its node restarts while the table's clock has no majority | 12 to 15 records of next week were saved, 5 times of 5. Every later row set aside was stamped 400 days ahead |
| A read looked for records only up to the time | One clock of three is a minute slow, all restart, and a right one stays down | A view had 40 or 50 of 300 acknowledged records |
| The same | The only sender is 5 s fast | A view had 90 of 200 |
| Retention believed a leap after an hour | Most clocks are wrong for longer | Everything is deleted |

The first explains the failed hour. The checker took a saved future record for the feeds' time, and from then on expected every window. After one such record was provoked,
9 of 4,268 checks failed (0.21%, against 0.23%), all in the same way. That is an inference, since the hour's history was not kept.

## The decision

`ClusterTime` has two ends, and either may be unknown. No node's own clock stands in.

- A leader saves, expires and stamps by the lower end, and calls a record `future` by the upper. Between the two it leaves the record unacknowledged. With no lower end it takes no write.
- A follower knows that an answer was sent between its question and its arrival, and intersects that with what it knew. This replaces a rule that believed a step back only after 3 s.
- A read uses no time. It shows windows up to the newest saved record.
- Retention goes by `ConfirmedTime`, which passes a leap only as far as the medians of saved records do. This replaces the hour's wait.

## Options that were rejected

| option | why not |
|---|---|
| Cut reads off at the upper end and a few seconds | Any margin hides some acknowledged record. The cost of none is that `ORDER BY window_end DESC LIMIT 1` can show a fast meter's window, which a bound on `window_end` avoids |
| Take the logged watermark as a lower end when too few clocks are up | Live feeds would go on for `max_ahead` and then stop all the same |
| Delete only up to the newest saved record, less the retention | A table that is no longer written would keep its records for ever. Time that a steady clock has counted needs no confirmation |
| Let the table's event time confirm a leap | `progress=now` raises it from the cluster's clock, which would then confirm itself |

## Tests

The simulation's feeds send records from the future, and a wrong clock may come with a restart. That seldom meets the first fault: with the fallback put back, 400 seeds passed.
`tests/operations/test_wrong_clocks.py` has a case for each row above, and the first three fail on 0.4.0.

## Limits

If under half of the nodes are up and none remembers the time, all their clocks may be the wrong minority. Nothing tells that from right clocks, so writes wait.
If most nodes and a sender share one wrong clock, nothing in the cluster knows better. An idle table's retention stays behind by the length of a long outage until it gets a current record.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The cluster's clock

The **cluster's clock** is the lower median of the nodes' wall clocks. In a cluster of over 32, one node reads them all for the smaller tables, every 10 s at 1,000 nodes. If so many are down that the others
could be the wrong ones, the time that they remember decides. If they remember none and disagree, a record that only the earliest clock would call `future` stays
unacknowledged until more are up. After a restart of all nodes, writes and retention wait until half of them are up. A restarted node saves no record until it has heard the table's clock.

Each table also has a **confirmed time**, by which `idle_advance`, `progress=now`, retention and erasures go. It is the cluster's clock, unless that is over ten minutes ahead of what the steady clock has counted.
Then it runs on from the old time, and rises only with the median of a request's saved records, or by [`confirm_time`](../docs/guide/feeds.md#after-an-outage-or-a-leap-of-the-clocks).
The table's clock logs it with each move of the watermark, and otherwise once a minute, or every 200 s at rest. A new leader goes on from there, so an outage looks like a leap.
