# Mergers that a failure cannot multiply

This replaces the control that [views.md](views.md) describes. Its arithmetic stays.

## The problem

On 320 one-core machines, the death of the node that merged 410 of the grid's 600 views stopped all writes for over two minutes: 29 billion records
were scanned for 299 million saved. The cause was one rule: whoever was asked acted as a merger, and whoever got no answer did the work itself. That keeps
answers right, and makes every timeout add load. Each earlier overload had added a timer to it.

The new rule is that a failure may move work, and never adds any. On 200 simulated machines with [costs](simulated-costs.md), 120 views and 400 subscribers,
the busiest merger is paused for 10 s just as a window closes. Over the next 20 s:

| | scans, against calm | links opened | slowest final |
|---|--:|--:|--:|
| Before | 21 times | 3,200 | 5.4 s |
| After | 1.02 times | 110 | 2.8 s |

`WorkOfAFault` keeps those bounds, for a pause, a cut and a loss of power.

## Choices

**Changes, not whole panes.** The plan was that a leader's answer is a whole pane and replaces the last, which needs no state at the merger. But stragglers touch all four of
the grid's open panes in every round, so each pane would travel five times, and ninety times under a watermark held for 15 minutes. That was estimated and never built. Telling a
leader "what I have" by counts of records is unsound, since one leader's surplus can cancel another's lack. So a leader numbers the parts that it makes, and a merger shows a receipt.
When any receipt is void, as after a change of leader, all leaders send their open panes again from memory. Cells merged on the grid: 8.68 million, against 8.56 before.

**A leader sums its partitions together.** Panes for each partition would make any change of leadership free, and multiply the cells by ten. Instead, partitions that are gained
get panes of their own, and are put with the rest once leadership has been still for a minute. At first that read them again, which the test of a fault's work
caught as a fifth more scans; parts and positions can simply be put side by side. A request lists every partition that the node might lead, not only those
that the caller guesses, or each wrong guess would split a sum.

**A seal leaves the positions alone.** It reads only the stragglers of its own range. If it advanced them, sets with different slides would drift apart, and could share no scan.

**Followers keep panes packed.** The old standby decoded and merged all that it copied. Two followers doing so would cost more than before. Bytes are warm enough: a
takeover decodes a window's panes once. The merger keeps the same packed copy, so any replica can fill another, or the disk, without work.

**The first shard plans the pane sets.** Planning as a pure function of the catalog needs no agreement, but then dropping one view changes a set, and rereads an hour of records.
A plan in the catalog would leave a view without panes if the catalog lost its majority just after creating it. Every view needs the first shard anyway.

**Shards live with partitions.** Placed freely, they would add a second condition to the promise of finals within 5 s. They have groups of their own, so that their number can
exceed the partitions' when memory calls for it. Doubling splits a shard by one more bit of the hash, so new shards filter their parent's archive and read no sealed record.

**Joiners pass pieces on unopened.** Only the subscriber's node decodes and merges by key. A top N would be taken in `united`, and a filter in `decoded`.

**An agent is named by a partition.** Taking "the next node of the branch" has no bound, and taking three fails when a zone is cut off: with 256 gatherers, some have all three in one zone.
A partition's replicas are in three zones, and the router already keeps to one until it fails. Gatherers, joiners, the clock's heads and writes' relays now all work so.

**Incomplete is a label.** The subscriber's node puts it on. Before, each change of status made mergers assemble and send every open window again.

## A zone cut off

On 80 real machines, cutting off a third of them made finals 6.4 s late, where the old design took 3.5. A dead gatherer was found only when a seal asked it, the dead leaders behind its
successor only after that, and each new link was slow to open. Now all three replicas of a shard keep its gatherers probed, which also keeps their links open, and a merger that loses
one refreshes at once. The worst of four cuts on 45 simulated nodes, from when the window was due:

| a link opens in | found by the seal | probed |
|---|--:|--:|
| 20 ms | 4.1 s | 3.3 s |
| 100 ms | 4.1 s | 2.4 s |
| 300 ms | 9.6 s | 2.2 s |

Those figures are with the RPC layer's own probes, which go on for 10 s: a merger that was itself cut off kept dialling, at 2.6 times its usual CPU. It now makes an empty call every 400 ms, and every 5 s while none is answered.
The price is five small messages a second for each replica and branch. Asking a second gatherer after a short silence was not built: on a loaded node that is a timeout which adds work. [Witnesses](losing-a-zone.md) came later.

## History

A year of hourly windows over 368,000 records, on three nodes of a busy host:

| | window by window | unrolled | ad hoc |
|---|--:|--:|--:|
| A sum | 1.15 s | 0.13 s | 0.04 s |
| With `window_end` in an aggregate's filter | 35 s | 0.20 s | 0.06 s |

Unrolling makes the window's end one more key, with one scan for each window that holds a record. A chunk with an error is done again window by window, so that the error stays in its own.

## Wrong guesses

- That 15% more messages after a fault were probes of suspected peers. Making those lazy changed nothing. A count by kind showed confirmations of leadership: each shard
  confirmed every partition in every round, and an ordinary election added rounds. Only readers and troubled tables confirm now, and a partition must lack a leader for 2 s to cause a round.
- That scanning every 2 s, with cold caches, is why views cost more than before. Leaving the records for the merger's refresh, every 10 s, gave 97 ns against 100, which is within the
  noise, and lets one scan hold up a seal for five times as long. It was taken out again.
- That sets nobody asks for can be left to expire. Creating 600 views passes through dozens of layouts, whose sets were all filled for 45 s, at six times the CPU. A refresh now names the sets that its merger keeps.
- That the followers' two copies on disk are enough. After a restart of all, the merger asks them before they have loaded theirs, and reads the window again.
- That a piece's encoded size says when to page it. Integers pack so well that the decoded rows are the limit.

## Cost on six nodes

The aim was to cost less than before, and that was missed. `millrace bench grid --meters 15000000`, side by side with the old control and the same arithmetic, on a host at a load of 70 to 110:

| two pairs | before | after |
|---|--:|--:|
| Views, ns a record | 84 and 88 | 98 and 100 |
| Messages of all kinds | 296,000 | 291,000 |
| Finals from the watermark, p99 | 204 ms | 182 ms |

That is about 1% of the node's CPU. In the profile it is spread over joining two shards' rows, splitting cells, and scans. Not tried: one shard on so few nodes, which would need neither
of the first two, and would double when memory called for it.

## Large views and held watermarks

On six nodes of 6 GiB, an alarm on 6 million meters that went silent gave its finals 0.5 s after the seal, and a small view beside it within 0.4 s. With 1 GiB nodes the table
went from two shards to four, the set was suspended all the same, and the small view stayed within 0.15 s. An hour of panes by meter is large however it is spread, and is held four times: once
unpacked, and three times packed. [Thirty million meters](large-views.md) needed more.

With a million meters at ten times the clock's speed, a watermark held for 15 minutes gave all its 49,000 finals within 2.6 s, on three nodes. At that speed records are flushed between
scans. Reading again as far as the next window edges made 2.8 scans a record, and took 3.9 s; as far as the next multiple of 10 s makes 1.6.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The path of a final

1. The merger has the slices of the window's time already, unless the table has hardly any lateness.
2. The watermark passes an edge, and each partition logs it as its seal.
3. The merger pulls the deltas of its panes, and any time before the edge that no slice has. Each leader answers from a snapshot that has the seal.
4. When every partition has answered, the panes are **sealed**. The merger slides its sum to the new window, and publishes its shard's rows.
5. The combiner waits for the shards that hold the view. The subscriber's node merges their rows by key, applies the subscriber's filter, and makes the JSON. [Another page](../docs/internals/delivery.md) has that path.

- Finals come first. Slices, stragglers, revisions, large pane sets and sets that are catching up each have rounds of their own. A busy table's sets that go without slices seal with the large ones. A set of over a million groups is merged by the workers that run scans.
  On a link, Raft and acknowledgements overtake panes and results.
- A read of one view adds up only the groups of the classes that it takes. Reads that come within 2 s share the blocks that they decode.
- A slide takes the same time however long the window is. Sums and counts subtract the pane that leaves, and other states use two stacks.
- For a top N, each merger sends the best N of its shard, and the subscriber's node ranks those.
- Older windows come from the mergers' panes as far back as those go, then from a roll-up's saved windows, and otherwise from the table. A node's subscribers that are at the same place share that work, and all views [share the scans](../docs/internals/views.md#reading-old-windows).

### Failures

| what fails | what follows |
|---|---|
| A leader | Its successor answers the pulls that were under way. It has the change logs already, and reads nothing else |
| A merger | A follower is elected, and goes on from its copy of the sealed panes and their counts. The copy has the first stretch of open panes and its cut too, if that is over 10 s long. Panes need no consensus, since they follow from the partitions' logs. The copy has the panes that finals need, and the history in which records keep changing |
| A merger, while a large window is fetched | Its successor has the same pages, unless a late record has just changed that window |
| A gatherer | The shard's replicas keep it probed, so the merger goes another way before a seal needs it |
| All three replicas of a shard | Each keeps the sealed panes of windows longer than a minute in a [cache on disk](../docs/internals/formats/window.md#cached-panes), about 30 s behind. Only later records and stretches that have changed are read again |

A shard keeps a former part for 30 s. A new part that has not inherited its panes by then reads them from the table.
