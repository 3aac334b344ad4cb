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
| What was finished in the last quarter of a second | Chosen. It finds the pace whatever sets it, by Little's law |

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

## Where it stands

| case | one core | three cores |
|---|---|---|
| Half of the feeds return with 15 minutes: first answer | 0.2 s | 0.4 s |
| the drain | 20 s, at 2.0M/s | 5.7 s, at 4.8M/s |
| live feeds' worst acknowledgement | 3.2 s | 0.97 s |
| worst final, from the watermark | 9.6 s | 3.2 s |
| A hold of 15 minutes: worst final | 7.7 s | |
| A resend of 5M merged records beside 500k/s | 750k/s, and finals went on | |
| Five to six times the peak | 1.4M to 1.5M/s, where a steady 1.5M/s got 1.2M/s through | |
| A node dies in such a burst, and returns empty | Right. Next to nothing was acknowledged for 9 s; in a run without the return, no 5 s had under 0.8M/s | |

**Finals do not push back.** In bursts on one core they trailed the watermark by 19 to 67 s, as writes take what they can and windows get the rest. Slowing writes
for them would also let one heavy view, or a merger without a leader, slow a table. It was not tried.

Feeds stayed within 25 to 80 s of event time of each other in those bursts, and their shares were 0.44 to 0.54 in the longest and 0.05 to 0.22 in the shortest.
One request of the smallest feed is 10 s there. Stalls of the host, after which senders retry, seem to make the rest, but that is a guess.

## The full fleet on two cores

Six nodes on two cores of an otherwise idle 8-core machine, at 8aae501, with 600 views. Each burst was a minute of event time. One run each, and all were right.
The steady peak was not searched for. At 1.5M/s on four cores of a like machine a record took 890 ns, which would be 2.3M/s on two.

| offered | through, until the backlog was gone | its worst second | feeds' shares | worst final, from the watermark |
|---|--:|--:|--:|--:|
| 4.5M/s | 2.8M/s | 1.1M | 0.52 to 0.75 | 5.3 s |
| 9M/s | 3.5M/s | 1.5M | 0.36 to 0.43 | 3.4 s |
| 22.5M/s | 3.3M/s | 2.0M | 0.11 to 0.20 | 1.7 s |

So overload no longer lowers the rate. Shares are within a fifth of each other in only one of the three.
With `--memory=1GiB` the utility's load ran right on six nodes, the largest taking 872 MB. `--hot-keys` gave 961k records per CPU-second, against 899k without.
