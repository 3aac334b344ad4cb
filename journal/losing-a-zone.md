# Losing a zone, and the busiest node

Cutting off a third of the machines made finals 5.0 s late on 80 and 6.8 s on 320, where one failed machine costs 1.8 s. And on 320 and 959 the busiest node
worked four times as much as the median. Both were taken apart in the simulation with [costs](simulated-costs.md). Every figure here is simulated, from one seed.

## The chain

Each process found a failure by itself, with a second of silence, and only once it had reason to call. A zone takes a third of every role at once, so those seconds came one after another:

| | waits |
|---|---|
| A write | The feed finds its relay dead. The stand-in opens links to the branch's leaders, finds a third of them dead, and opens links to their successors |
| The watermark | A node finds its head dead. The stand-in finds the clock's leader dead. Every partition must then report through some head |
| A seal | Each gatherer, idle since the last round, finds its branch's dead leaders |
| A final | A subscriber's node finds its joiner dead. The stand-in finds the dead mergers |

Branches were made by a hash of each node's name, so the successor of a leader or an agent was nearly always in another branch, with no link to anybody concerned.

## What was changed

- **A witness.** A replica's fellows lose it after one second, by its heartbeats. So when a call has waited 100 ms for a node that has said nothing, the caller pings it, and 60 ms later asks the replica
  that would succeed it. If that has lost it too, the call fails at once. Asking also opens the link that is needed next. Elections are untouched, and a node that is merely slow answers the ping or keeps its fellows.
- **Branches of whole replica sets,** dealt out evenly. Successors are then inside the branch.
- **A node that hears nobody calls nobody,** once it misses eight peers. A joiner that was cut off went through all three replicas of every shard, again at each timeout: 163 links and 2.9 times the busiest calm node's CPU.
  That was there before, and showed when the new branches gave the test's victim that role.

The zone is cut 300 ms before a window is due. Seconds, with finals from when they were due:

| nodes | a link opens in | slowest write | watermark | last final |
|---|---|--:|--:|--:|
| 81 | 50 ms, one at a time | 1.25, now 1.19 | 1.70, now 1.16 | 2.78, now 1.30 |
| 81 | 300 ms, one at a time | 1.22, now 1.27 | 1.62 | 4.04, now 3.32 |
| 321 | 50 ms, one at a time | 2.91, now 1.45 | 3.16, now 1.14 | 4.64, now 2.14 |
| 81 | 300 ms, side by side; only afterwards | 1.2 to 1.3 | 1.2 | 1.5 to 1.6 |
| 150 | the same | 1.35 | 1.2 to 1.3 | 1.5 to 1.6 |

The first two changes were measured only together, mostly with three relays a branch. The runs afterwards had 12 s to open their first links, not 30, except the second. That one gave 8.4 s when it had only 12. At 300 ms and one link at a time, 321 nodes did not recover at all before: a link that waits behind four others
is taken for silent. That was not run again, since real links open side by side, and the simulation now has that cost too.

**Not explained:** writes stopped for 3 s on 80 real machines, and for 1.2 s in the simulation even before these changes. A cut that reaches the machines at different moments would add its own length. So would a takeover
that has seconds of records to unpack, which the simulation does not price.

Not built:

- **Telling the branch of each takeover.** It reaches neither feeds, nor a new head or joiner, whose next step is outside the branch.
- **Naming new leaders in the clock's reading.** That comes after the watermark's own chain, and so is too late for writes.
- **Shorter silences.** They make elections without a fault likelier.

## The busiest node

321 nodes, 40 feeds with a request every 100 ms, and a subscriber on every node. Messages sent a second:

| | before | fewer reports, and three relays | and two, as built |
|---|--:|--:|--:|
| The table clock's leader | 1,003 | 709 | 668 |
| The busiest relay | 793 | 547 | 542 |
| The median node | 155 | 210 | 156 |
| All | 65,000 | 87,000 | 69,000 |

The last column also has relays that follow the leaders' beat. The simulation charges nothing for an idle node, so its ratio of CPU is higher than a real one's: 5.9 before, and 4.1 now.

The real machines sent 850 and 140. Mergers were suspected, and are not it. **The clock and each relay answered every request of every feed,** however large the cluster.

- A named feed of a table on more than 128 nodes now reports its progress at most every 250 ms, unless it states it. A table of that size with the usual partitions moves its watermark about as often.
- Senders divide among a branch's relays. That is no free gain: each further relay costs every leader a message a beat, and three raised the total by a third, though the simulation's few rows also
  keep its leaders from sharing a beat among them. So there are two from 129 nodes, and three from 512. More branches would not help, since each relay would still hear every feed.
- Roles go to the nodes that have fewest, and branches are of one size. By hash alone, the largest branch had about twice the mean.

The simulated clock also moves the watermark 2.5 times as often as a real one of that size, whose table has four times the partitions. Scaling the CPU of 320 real machines by messages gives
2.5 times the median for a relay, and at most 3.0 for the clock. That is calculated, and has not been measured.
