# After a zone is lost

## The problem

On 80 two-core machines at 12M records a second under 1,200 views, a zone was cut off. Writes waited 5 s and no view was suspended. But finals were 27 s late after a minute and 45 s at worst, while the machines were half idle.

Every slice waits for its slowest leader, and one leader had inherited a hot partition, so that it saved 1M records a second. Its log and metrics showed where its time went.

| seconds after the loss | what that leader did |
|---|---|
| 2 to 45 | It scanned six old slices of the inherited partitions, at about 6 s each. The new mergers had asked for them, and the earliest slice goes first |
| 2 to 55 | Its process had about one core. Slices got 22 to 33% of a core, and history for subscribers who had reconnected got 16 to 34%. Once no history ran, slices got 65% |
| 29 | The balancer first took a partition from it |

Records were scanned 10 to 16 times, and we first took that for slices that were scanned for each shard. It was history, which is cheap for each record and harmed only the machines that were full.

## What we changed

Each change has a test, and these are its figures. None has been timed by itself on real nodes.

| change | before | after |
|---|--:|--:|
| Followers copy each open slice as it is merged. Old slices that a successor asks for | 3 to 6, on the machines | At most 1, simulated |
| On a small node, history rests while slices wait. Four slices beside 8 s of history, simulated | 4.8 s | 0.7 s |
| Tails and the deltas of refreshes queue, and those that wait share a scan. Scans of a tail for eight shards that ask 10 ms apart | 8 | 2 |
| A shard that is late for a seal gets the first one's snapshots. Stragglers scanned for two of eight shards | 90 | 30 |
| An heir that stays over 85% busy hands on its own partitions after | 20 s | 6 s |
| The zones take turns at leading, so mergers fill all three. The most of 32 in one zone | 23, on the machines | 12 |
| Nodes that are listed zone by zone form triples. The most peers that one replicates with | 6 | 2 |

The tails also explain the scans at the start of a flood, which we had put down to widening. No slice has yet shown the table to be busy, so each shard and each new part asks for a tail. On 66 nodes of one host, records were scanned 13 times for five seconds.

Together, but for the heirs' 6 s: 36 nodes on six cores, with 16 shards, 300,000 records a second and 1,200 views, and a third of them stopped. The host was busy with other work, and the first run was already 9 s late before the fault, so only the scans compare.

| run | records scanned for each one saved, in the 20 s after the loss | finals |
|---|--:|---|
| Before | 1.7 | 25 s late after 47 s |
| After | 1.0 | Within 5 s after 40 s |
| After, again | 1.0 | Within 5 s after 20 s |

## Options that we left

| option | why |
|---|---|
| Keep the merger's history on its followers too | A subscriber whose last event is over 20 s old then needs no scan after a failover. But a successor would have to unpack all of that before its first final |
| No rounds for stragglers while finals are late | They were under a tenth of the full leader's time. Shards that decided differently would stand at different cuts |
| Have history rest on every node | A table's slices run one at a time, so a large node would leave cores idle |
| Move inherited partitions | Handing on its own relieves an heir as much, and needs no new rule |

## What is left

- A reader whose shards disagree has each of them pull from snapshots of its own. Their cuts then differ, and stragglers were scanned up to 60 times for 25 s.
- A quiet view's subscriber who reconnects to a new merger has its missed windows computed from the table.
- Twelve nodes on four cores, at 350,000 records a second, were confined to one core for 35 s. Before these changes they were on time 25 to 30 s later, where the aim is 15, and then cost about a fifth more. On three cores it took over a minute.
