# Past the peak

All runs are `millrace bench grid --nodes 3 --server-cores 1 --seed 7`, one run each, on a host at a load of 40 to 110. The same build saved
between 1.2M and 3M records/s there, depending mostly on what the first touch of a page cost at the time. Trust factors of two, and counters.

## The problem

At three times its peak, 0.2.0 got 45% of the peak through. Admission counted bytes, so feeds drifted minutes apart. The leaders' thin periods became
strays, the strays one wide component, and then every slower feed's record was searched for on disk: 67M searches for 72M records.
`benchmark.md` had guessed at slices flushed too early, which happens only in outages.

Cheaper writes made it worse. With frames, a burst of 9M/s had **nothing acknowledged for 135 s.** A node took in a twentieth of its memory, a beat over
so much outlasted the second after which senders and peers give up, and from then on it compared resent rows with those that it had saved.

## When is a node full?

| limit on the work in hand | |
|---|---|
| A share of memory, as before | Says nothing of processors or disks. The queue forms inside the leaders, where nobody orders it |
| The age of the oldest request | One stuck partition would close the node. Not built |
| What was finished in the last quarter of a second, and later an eighth | Chosen. It finds the pace whatever sets it, by Little's law |

That alone took the same burst from nothing to 0.8M/s, and once to a new collapse. Three mistakes were in it.

- Work over 750 ms old stopped counting, so that a stuck feed could block no other. On a node that was merely starved, all work got that old, and
  2 MB more came in each time, up to 25 MB. Now it stops counting only once later work has finished, and one request at a time finds that out.
- A slow disk needs a longer moment, so the moment is twice the time of a request that found the node idle. But a whole window ends in one beat, so the first
  of the next always found it idle, and the window grew to 50 MB. The node must be nearly idle at the request's end too.
- After one second of silence a sender tried each replica in turn with all its rows, and the wrong nodes unpacked their keys: one node answered 86M rows
  as unacknowledged while it saved 10M. A retry now asks first who leads, and a wrong node looks at nothing.

With the first and third mended together, a burst ran at 2.5M/s, and the node that was watched had no election and refused no row. They were not measured apart.

## Who goes next?

Oldest first starves live feeds, which are the newest. The difficulty is to say which feeds are live. These were reasoned through, and only the last built:

| live means | fails because |
|---|---|
| Near the wall clock | A replay, and the benchmark, have no such feed |
| Far ahead of the oldest | Near the end of a drain they no longer are, and stop for seconds. And a feed that once gets ahead runs away |
| Has nothing waiting | So has a sender of one huge request at a time |
| Has had the fewest bytes | When all are behind, the smallest feed goes 1.8 times as fast as the rest |
| Has been let through the least event time | Chosen. Live feeds win it during a drain, and when all are behind it keeps them level |

The seeded test then found three faults in that.

| seen | mend |
|---|---|
| Feeds 100 s apart stayed 30 to 70 s apart: the second rule gave the leaders what the first had given the oldest | A turn by age counts half |
| Feeds whose time stands still kept live ones waiting 1.6 s: their bytes had inflated the rate of exchange between bytes and event time | Take the median feed's rate |
| One live feed, 120 times the size of each returning one, waited 2.7 s | A feed among the newest may count for as little as 1/64 of its bytes |

A repeated request first went to the end of its feed's line, though the feed's progress waits for it. Requests now state their age.

## Slices

In 0.2.0, a slice from 128 rows took the burst from 0.85M/s to 1.86M/s by itself. It would also give a sparse stream a tiny component every ten seconds,
so the low bar applies only in the hour after a busy slice. Quiet slices in that hour stay in memory. Neither was measured alone on this code. In the outage below,
no row was looked up on disk.

## A small node

`--memory=300MiB` (315 MB) and a burst of 6 s at 5.4M/s:

| | largest node | cleared in | worst final, from the watermark |
|---|--:|--:|--:|
| 0.2.0 | 440 MB | 98 s | none for 100 s |
| With admission | 411 MB | 39 s | 35 s |
| And unflushed rows give way from 85% resident | 366 MB | 79 s | 24 s |
| And pane sets that nobody wants stop filling (see `views.md`) | 307 MB | 41 s | 3.2 s |

The guess was that something large went uncharged. A heap profile showed 125 MB of slices, 72 of panes, 70 of all else and 55 of the allocator's slack: the
shares simply add up to too much when the fixed costs are a third of the limit. A smaller share for small nodes would have cost them flushes at any load.

## Finals that trailed by a minute

With admission alone, a burst on one core left finals 19 to 67 s behind the watermark, a hold of 15 minutes 7.7 to 14 s, and an outage 9.6 to 15 s. The guess was
that windows simply got too small a share of the core. Profiles showed that, and three other things.

| seen | mend | by itself |
|---|---|---|
| After a hold, over a fifth of the core went into comparing open windows: each letter between a joiner and a merger listed all 60 of each of 600 views | A bulletin numbers its provisional editions, and a letter names one number for each view | With the reins below, 14 s to 9 s; the comparing left the profile |
| A final of a few rows took a job, a letter, a decoding, a rendering and a `sendmsg`, each after a turn of a busy loop | Up to 16 windows in a job, and a subscriber is woken for the last that is ready | Not measured alone. All together gave 2.8 s on an idle machine |
| One stall of a second made all 400 subscribers resume. Each new channel began at the newest final, so they read the gap as history, at the lowest priority, and never caught up: 47 s | A channel begins at its first subscriber's cursor, if that is recent, and the mergers still have those finals | 1,100 reads of history became 11 to 83 |
| Writes took whatever they could | Reins, below | 4 s, in a run where nobody resumed |
| With writes reined in, finals still took 8.6 s: the flushes of all that the watermark had just passed had the core | Flushes run at the niceness of merges. When memory fills, writes stop and they have it all | Not measured alone |

**Reins.** Slowing writes for finals had been put off, because one heavy view could then slow a table. The ways weighed:

| while finals are late | |
|---|---|
| Hold the watermark back | Finals from the watermark would look fine, and come no sooner |
| Close the node, or close it for part of each second | Live feeds wait too, on an idle cluster with one slow view |
| Hold the feeds that are near the watermark | Any feed that is a little ahead then has the whole node |
| Limit each feed's pace in event time, never below twice the clock's | Chosen. Only a backlog can outrun the clock, and the share of each feed was known already |

At first only the merger's own node held feeds back, on the reasoning that every request goes to every node. But a slower node then went on with the 13M rows in flight, for 6 s, and
the merger waited for its panes. So a leader also holds feeds once it has worked on a seal for 750 ms. Side by side on a busy host that took finals from 11.2 s to 6.6. A merger without a leader holds nobody. The limit starts at a
third of the oldest feed's pace and halves every 2 s. Late means 1.5 s, since 30M records a second on 80 machines had finals of up to 1.6 s and should hardly be touched.

## Feeds that drifted apart

With the full fleet the least share was 0.59 to 0.66 of the greatest. The old guess, stalls of the host, was wrong. Reading `millrace.feeds` each second showed that the
laggards were the largest feeds, and fell further behind though they were the oldest. With 16 requests in flight they needed an answer in a third of the mean time. But whenever a beat
ended, their next requests were still on their way, and the others' filled the node.

So a node that is contended now holds a feed that is ahead to the oldest's pace, even if that leaves it idle for a quarter of a second. On six nodes and three cores the shares went from 0.58 and 0.96
to 0.85 and 0.97, and the rate from 6.0M/s to 6.7M/s. Without the rule its seeded test fails for 298 of 300 seeds. Two first forms throttled everybody, and the seeded tests found both: "ahead" has to mean further than the oldest
goes in a second, and has to be judged by where a feed is, not by where its next request would take it.

The same trace showed single feeds standing still for 6 to 20 s. A feed's progress waits for its first request, and a line was ordered by age. Requests that are read from a socket
together differ in age only by how long each took to pack, so the first could be put last. Now none overtakes an older event time.

## A backlog that outgrows memory

The slices that live feeds fill during an outage wait for the backlog. When they fill memory, the oldest were flushed first, and once the backlog comes those are the ones that get all its rows.
With 700 MiB, 2M meters and 8 minutes of outage, on one core:

| | drain | live feeds' worst acknowledgement |
|---|--:|--:|
| Before | 1.8M/s | 3.9 s |
| Slices that have had no row for 5 s go first | 2.0M/s | 3.2 s |
| And lines keep their order | 2.2M and 2.5M/s | 0.9 and 1.4 s |

With 600 views and 600 MiB it is worse. Seventy open windows of each view take so much that unflushed rows are left a tenth of the memory, and every one of them is revised as the backlog fills it.
That drained at 0.5M/s, before the two mends, with right answers. Revising fewer windows during a drain was not tried.

### On six machines

There a drain ran at 1M/s, where bursts ran at 3M, live feeds waited 26 s, and each record was scanned 14 times. Half of the feeds brought a partition 7,900 rows for each slice, just too few to count as busy. After a minute the log
had the last busy slices flushed, and from then on all rows were strays. Each flush then wrote some of the backlog's and some of the live feeds' into one component, and the panes of all 15 minutes between were read again.

A slice now stays busy down to 1,024 rows. A first try on one host showed little, as it was over within that minute. With an outage of 115 s, side by side:

| | drain | scans a record | worst final |
|---|--:|--:|--:|
| Before | 0.9M/s | 3.1 | 11.6 s |
| After | 2.4M/s | 1.1 | 4.0 s |

On the machines the drain went to 2.0M/s. A table that never has 8,192 rows a slice still meets this, with fewer rows to read again. Cutting strays at gaps in time, and reading again only the stretches, would mend it.

## The length of a turn

A beat may take in all the work in hand, so the limit on that is also the length of the loop's turn, and every step of a final waits for one. It went from a quarter of a second to an eighth.

Two clusters that shared one disk then fell together from 12M/s to 2M/s when their flushes began, which is what the least limit gives at 170 ms a sync. The moment had followed the
quickest request, and now follows the typical one. Whether that or the disk itself set the rate is not known. It brought a fault of its own: a node that was starved for some seconds took
that for a slow disk, and kept turns of a second. So a long turn now lowers it.

## Was admission what slowed 80 machines?

No. Their acknowledgements' p99 had gone from 65 ms to over 200 between two commits that enclosed it. A node makes nobody wait below 2 MiB in hand, and each of 80 gets under 1 MB a second. With 80 nodes on one host at
1.5M records a second, `intake_full_micros_total` never appeared. The cause was not found. A request there waits for the slowest of 80 nodes and of some 500 packets, and 200 ms is TCP's least timeout, so losses in the tunnel are a guess.

## What is still missed

[The figures of 0.3.0](figures-of-0.3.0.md#overload) have the results.

| miss | roofline | what is in the way |
|---|---|---|
| Finals of 5.5 s in the steepest burst and in the outage, on one core | Reins begin at 1.5 s, and the 90 windows of each view in a whole hold take 2.8 to 3.7 s, so a drain's should clear in under 3 s | The watermark goes on for a second or two on rows already saved, and each step of a seal waits for a turn of three loops on one core. Starting at 1 s was not tried |
| On six machines of one core, finals of 12.7 s in a burst, and in an outage 6.7 s, a drain at two thirds of the peak, and live feeds waiting 3.9 s | As above | Not found. In an earlier run there, writes went on at nearly full rate while finals were 9 to 12 s late, so the reins hardly held. They see mergers and leaders, and not a subscriber's node, which is the first place to look |
| Live feeds' worst acknowledgement of 1.03 s | Two turns of an eighth of a second | The same turns, which last longer when nine threads share the core |
| With 300 MiB the rate of single seconds moves between 0.1M and 1.6M | 1.2M, level | Writes stop at the limit until a flush ends. Nothing slows them before it |
| On hosts that stall or are slow to give out memory, turns of over a second, and then elections without a fault: 19 to 311 in five of some thirty runs there, and none on the idle machine | None | Heartbeats come from the loop. In two of the five the load generator stood still as well |

**Twenty minutes at 90% of the peak are not shown, and probably fail.** For six nodes on one core of a busy host, `peak.py` found 1.6M/s. A run at 1.0M/s then kept the core 95 to 99% busy. Every 5 s saved at least
0.8M/s, but merges fell behind: 3,400 components and 29 GB after nine minutes, when it was stopped for want of disk, unchecked. A peak found in 40 s has paid for few flushes and no merge,
and nothing slows writes for merges. A record's whole cost, about a microsecond there, is the roofline, so the steady peak was about what was offered.

Never run: 15 minutes of an outage or hold with the full fleet, which need about 85 GB of disk, and a resend of hours. [The figures of 0.3.0](figures-of-0.3.0.md#overload) have runs of 3 minutes. Their misses were not profiled.

## A hold and a resend on one disk

One run each of a92912d, with 30M meters and six nodes on four cores. They ran at the same time, so the disk's part in their misses is not known.

| case | result | worst final |
|---|---|--:|
| A feed holds the watermark for 3 minutes | Acknowledgements take up to 14 s | **18 s** |
| The first 100 s are resent, after 3 minutes | 750 ns each, where a new one takes 1,160. Live feeds wait up to 12 s | **19 s** |

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Admission

A node works on as many rows as it finishes in an eighth of a second, or longer if its disks or replicas are that slow to answer.
If flushes fall behind, it also slows writes to their pace, well before its log or its memory is full.
Further requests wait, before any work is done on them, so feeds slow down and lose nothing. Two rules share a full node equally:

| half goes to | so that |
|---|---|
| The oldest event time, within each table | The watermark moves as soon as it can, and feeds stay together |
| The feed that has lately been let through the least event time | Live feeds stay prompt while others send a backlog |

Either rule can use what the other leaves. A feed whose event time stands still, or leaps, counts for no less than a quarter and no more
than four times its bytes, so it can neither shut others out nor be shut out. Requests from before the watermark come last. Unnamed writes
count as one feed for each process that sends them.

A feed that moves through event time over twice as fast as the clock is also held back in two cases. A live feed never is.

| while | it may go |
|---|---|
| Feeds contend for the node, and it is more than a second's work ahead of the oldest | No faster than the oldest |
| A final that has subscribers is 1.5 s past its watermark, and every partition has a leader; or this node's panes have kept the mergers waiting for half that | A third as fast as the oldest did, and slower the longer that lasts. Resends are held back too |

So finals do not fall further behind as a backlog grows, though on nodes with no processor or disk to spare they can miss their 5 s. A heavy view can slow a load of history, but not live records. When a held
watermark leaps, all the windows that it passes are due at once, and take as long as their work: see the [benchmark](../docs/internals/benchmark.md#overload).

A request that there is no memory to keep waits without its rows, and is asked for again when its turn has come. The library and the
nodes' own ways in see to that. Rows that wait longer than their sender's patience are unacknowledged.
