# What wakes a loop

**Problem.** Under `hub` the event loops of 80 machines took 8 to 9 cores, and over two with no load. On six nodes they are over a third of the cost.

**Result.** Seven small changes remove about an eighth of the messages of 39 nodes, and half a beat from a final. On six nodes the loops of a small `hub` were 7% cheaper, which is near the noise.
**On 39 nodes no gain in processor time is shown, and the targets are missed.** On 80 machines, with five of the changes and the round's other work, the loops took 12 cores. [The last section](#what-stands-in-the-way) says why.

**How it was measured.** Nodes and load shared four cores of a host whose load was 40 to 130. From 24 nodes on those cores were nearly full, and a full system does fewer beats and pulls, so it hides both costs and gains.
Trust the counts more than the times. [A patch](patches/count-messages-and-wake-ups.patch) counts messages by kind, and charges a loop's time between two sleeps to the event that ended the first.
It also keeps leaders from spreading merely because the cores are shared. 3.3M meters are the fewest that give the full beat of 32 ms.

## Where the time went

This is `hub` on 15 nodes with five leaders, at 165,000 records a second, with some of the changes below. The loops took 1,260 ms a second, in 5,080 wake-ups.

| a loop was woken by | times a second | ms a second |
|---|--:|--:|
| The beat, which reads 13 requests | 107 | 108 |
| The beat's search for corrected rows, after which it proposes | 93 | 103 |
| Entries, on a follower | 297 | 78 |
| A sync | 471 | 143 |
| A follower's answer, after which it commits and replies | 149 | 118 |
| **The write path** | **1,117** | **550** |
| Raft's messages without entries, and other groups' answers: confirmed reads, commits, keep-alives | 834 | 140 |
| The table clocks' readings | 339 | 99 |
| Scans, panes and flushes that had ended | 680 | 136 |
| Looks at calls that wait for news | 378 | 36 |
| All else | 1,730 | 300 |

A wake-up that does next to nothing, such as a pong, costs 70 µs, since every cache is cold. No function of ours has more than 2% of a profile. Sending has 12 to 18%, and sleeping and receiving 7%.

## Counts, before and after

These are for 39 nodes with 13 leaders, under `hub` with 60 views. The programs differ only by the changes here, and ran alternately three times. The figures are ranges over the runs.

| a second, in the whole cluster | before | after | the least |
|---|--:|--:|--:|
| Requests that carry rows | 4,950 to 5,160 | 1,860 to 1,920 | 800: each of 400 to one relay, and one for each leader and beat |
| Raft's envelopes | 2,970 to 3,900 | 4,670 to 4,720 | 1,610: four for each leader and beat |
| Requests that follow a clock | 790 to 980 | 660 to 670 | 40: one for each node and second |
| Pings and pongs | 510 to 670 | 510 to 570 | |
| Pulls, and looks at the small dimension | 200 to 360 | 480 to 500 | |
| All messages that nodes send | 12,600 to 14,400 | 11,900 to 12,200 | About 3,000 |
| Syncs | 1,070 to 1,240 | 1,260 to 1,310 | 1,210: one for each node and beat |
| Sleeps of the loops | 6,200 to 8,200 | 8,900 to 9,400 | About 3,200: four for a leader's beat, and two for a follower's |
| The loops, ms | 1,790 to 2,140 | 1,930 to 2,070 | 1,430: the write path above, for 13 leaders |
| With the load stopped: messages | 2,680 to 2,860 | 2,440 to 2,930 | 390: a heartbeat to two peers, five times a second |
| With the load stopped: the loops, ms | 450 to 530 | 410 to 550 | |

Pulls pace themselves, so they took up the room that the requests left, and each brings a round of envelopes that confirms its leaders.
One run after the changes is left out of the loaded rows. It stalled, with acknowledgements of 2 to 10 s, while its nodes used little more than one core and synced eight times a second each. A whole CI run shared the disk and the cores then, but **the cause is not shown.**

Under load each node made about 2,000 system calls a second. For each wake-up there are two `epoll_wait`s, an `epoll_ctl` and mostly a `timerfd_settime`, and for each message a send and a receive.

| on six nodes | before | after |
|---|---|---|
| The loops under `hub` with 6M meters and 200 views, in ms a second | 851, 905, 925 | 833, 806, 855 |
| The loops under `grid` with 5M meters, in ns a record | 1,525, 1,332, 1,457 | 1,438, 1,437, 1,276 |
| Its finals at p99, in ms | 135, 163, 113 | 116, 197, 135 |

`grid` is not shown to be cheaper, and its finals varied more with the host than with the program. So the gain in finals is shown only in the simulation. The third pair ran partly beside other tests.

## Each change by itself

| change | gain | cost |
|---|---|---|
| Relays from 21 leaders, and not from 33 | With 24 leaders, 9,500 requests a second became 2,100, and the loops went from 1,950 to 1,790 ms. One run of each | One more hop, and admission cannot tell relayed feeds apart |
| A clock's followers hear of moves within a second together, after up to 1 ms for each partition | With 160 partitions, 201 readings in 4 s became under 50, in the simulation. With 78, about 22 a second became 15 | A window that ends within a second, `CALL seal` of such a time and a read that needs the very latest seal wait up to that long |
| A node's quiet groups keep alive in one tick | 40 envelopes a second became at most 16, for 60 groups in the simulation. Not seen in the runs above | None |
| Calls that wait are looked at again in one wake-up | Not measured alone. Such looks were 2% of the loops | None |
| A small dimension is looked at only if the copy is stale, and by followers every 5 s | About 90 looks a second became 30 to 70, with the load stopped | A change that nobody reads may be restated 0.5 s later |
| A follower's busy trees ask for their manifests together | The requests are as many. Not measured alone | None |
| A seal that a read waits for begins a beat | In the simulation a seal takes 11 ms at the median, and took 27. Finals of a small `grid` went from 121 to 105 ms at the median, and from 139 to 121 at p99, in one pair | A beat more for each such seal |

A change of a dimension also no longer passes over all views while nothing has expired. That was 1% of the loops on six nodes.

**Why relays had gone.** They began at 33 nodes, but that counted leaders. Once each set of replicas had [one leader](gathered-leaders.md), 80 nodes had 27, and every request went to all of them.
They were first brought back from 13 leaders, which is what the counts above have. At 13 and 14 they gained nothing measurable, hence 21. With 14 leaders and one of them paused, `hub` was right through relays, and writes stopped for 1.1 s.

**Why the clock moved so often.** Its rounds are 100 ms apart, but a caller that waits gets one at once. The benchmark's polls, changes of dimensions, erasures and leaders that record their logs made 30 a second.

## What gave nothing, or was left

| idea | result |
|---|---|
| The program's code on huge pages, since each wake-up is cold | It was switched every 3 s on 15 running nodes. The quieter spells took 1,040 to 1,160 ms with it, and 1,040 to 1,140 without |
| Letting long timers ride on other wake-ups | Not built. It might save a tenth with no load and 2% under load, but timeouts would be later in a way that the simulation does not see |
| Followers apply their entries only at a tick | Not built. It might save 3%, and scans on followers would wait 100 ms |
| Not copying and encoding a partition's history of changes for each entry | Not built. It is 3 to 4% of the loops |
| One set of triples for all tables, where the nodes are no multiple of three | Not built. On 80 nodes it might halve the heartbeats, which are a tenth of the cost with no load |

## Why `grid` is dearer than on 0.5.1

Over 20 s at full size, before the first flush, the loops took 538 ms a second against 518, and whole nodes 851 against 839. That is one run of each. Messages and syncs were the same.
The difference in the loops is the log of open changes: a leader copies each delayed record out of its frame, which takes 3.7% of its loop. The rest of the gap is not in the loops.

## What stands in the way

On 80 machines, `hub` at full size made 55,000 messages and 290 MB a second, and the loops took 11.4 to 12.8 cores. With no load they took 2.7, for 15,000 messages. A node that only followed paid 0.2 to 0.5 ms for each message that it sent.

- **Leaders spread, and hardly return.** One busy moment at the first finals took them from 28 nodes to 64, and 44 to 54 remained. Before it the loops took 7.4 cores, at 1.1M records a second and without finals. Each leader more costs six messages a beat, and past 32 the table gets gatherers, combiners and eight relays.
  They return only to a node that would then be under 30% busy, by a forecast that scales all of its work with what it leads.
- **32 shards.** Each of their 96 replicas probes eight gatherers every 400 ms, which is 3,800 messages a second by calculation. Their pulls and subscribers' pings grow with them too.
- **The beat itself.** A set of three nodes pays 3.5 ms for each, which on 27 sets is three cores here. Only [a longer beat or a trailing replica](fixed-costs-of-ingest.md#many-nodes) would change that, and both slow acknowledgements.

On 66 nodes with 66 leaders and 250 views, a second had 7,000 envelopes, 4,300 requests with rows, 2,000 pings and pongs, 590 pulls, 530 requests that follow a clock and 490 surveys, which are mostly probes. So no one kind is worth a redesign by itself.
