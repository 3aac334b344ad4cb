# The table clock commits conclusions, not reports

**Problem.** Forty feeds report progress 400 times a second. If each report were a Raft entry, the clock would make more
syncs than the partitions whose watermark it derives.

**Choice.** The leader keeps reports in memory (`Timekeeper`), derives the watermark ten times a second, and logs its
whole conclusion. Losing the leader loses only reports, and a lost report can only delay the watermark. Three things
could move it too far, so each is handled:

- *A feed's opening* is committed before the sender writes. Otherwise the next leader would not wait for it.
- *Holds of unnamed writes* are not replicated. A new leader keeps the watermark still for 600 ms, and senders renew
  every 250 ms.
- *A feed's last report* has no successor to cover its loss, so a sender that falls quiet repeats it durably.

**A hold is a limit, not a freeze.** "A running write holds the watermark", read literally, lets two clients whose
inserts always overlap stop it for ever. A hold keeps it where the feeds had it when that write began.

**Silence is measured in delivery time**, a clock that runs only while some feed is being heard and every partition has
a majority. Stopping it entirely in long gaps would let a feed that died beside a sparse one be waited for without end,
so such a gap counts as a twentieth of the timeout.

**Nodes tell the clock what they lead** in the request with which they wait for the next watermark. That one request
gives it the median wall clock, the partitions without a majority and the progress of restatements, with no other
traffic.

**A wrong guess: that the earlier of two disagreeing clocks is safe.** It is safe for closing windows, but the same time
judges records. With one node down and another's clock hours behind, the simulation had good records set aside as
`future` in 1% of seeds. Nodes now report the last agreed time, carried forward on their steady clocks, as a third
opinion; and while there is none, doubtful records are left unacknowledged rather than judged.

**A second wrong guess: that a report's time is the time.** In the fault run two nodes' reports were held in a cut and
arrived together, five seconds old. The median fell behind, and progress that lay in the past was refused for good as being
ahead. A refusal is now final only if every node's clock agrees with it, and a node believes a step back only once it has
lasted three seconds.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Progress

A feed's progress is the median event time of its latest second of requests, or of its last five records if that second has fewer. A smaller load is counted with those before it when its feed closes. It stands still while a partition has no majority.

A named feed that sends live records several times a second moves its progress in steps of about 250 ms.

Records that are `future` or `invalid` have no part in the median. Late and expired ones do, so that a few meters with wrong
clocks cannot speak for a feed that is replaying its past.

Progress moves only when every row of a request has an outcome. A process counts a feed's requests in order. One that has sent nothing for `feed_timeout` is no longer waited for once the feed goes on with another, and finals name the feed for as long as that request stays open.

The watermark moves at most ten times a second, and partitions learn of it a few milliseconds later. A record that
arrives in between is saved and counted, since no window is final until every partition has logged the watermark.
