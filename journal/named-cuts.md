# Named cuts

## The problem

The pieces of a window are joined only if their shards [have the same moves](shards-that-agree.md). That was so only when their pulls happened to get the same snapshots, which leaders kept for seconds.
A reader whose pieces differed had the shards meet for 100 ms, which moved the panes of finals, and after four tries computed its window from the table. [That fed itself](bugs/skew-1-and-2-shards-agree-by-luck.md): on 80 machines and with no fault, finals were typically 72 s late.

## Options

The plan was that a merger asks for its deltas up to the log entry of its seal, from the change logs, and that no snapshot is kept. Reading the code showed that this is not enough.

| option | verdict |
|---|---|
| Deltas up to the seal's entry, from the change logs alone | Left. A quiet table's seal, a stale stretch and a lost minimum all read stored records, and a tree cannot be read at an earlier entry. Any of them would take one shard off the cut |
| Every partition takes a snapshot at each seal's entry | Left. The seal moves many times a second, and a partition does not know the views' edges. Followers leave their rows encoded, so a new leader would lack it all the same |
| A reader pins a cut of its own, and the shards go there | Left. Two readers' cuts, or a reader's and a seal's, can lie in opposite orders on two leaders. No shard can then pass through both |
| The same, with the deltas added to a copy of the panes | Left. It cannot be overtaken, but each read would copy a set's groups, and search for lost cells by itself |
| **The clock names the cuts, and the first pull that needs one pins its snapshot** | Taken. Seals and restatements have one order on all leaders. The snapshot is a little later than the entry, which no promise forbids |

So the rule is that **no pull takes sealed panes past a pinned cut that they have yet to reach.** A query's pull that is held back at such a cut learns which restatement will have its changes, so a shard that is always a step behind still answers it.

The comparison is not an invariant, as was planned. A leader that changes between two shards' pulls takes its cuts with it. The shards then meet at the next cut, and readers name that one.

## What each part gained

The first three rows are from single runs on four cores of a host whose load was about 80. The others are simulated, with one part switched off.

| case | without | with |
|---|---|---|
| skew-1: eight nodes, one 150 ms away, 600 views, 200 corrections a second | The latest final took 37.3 s. 246 recomputations, and 39 scans of each record | 1.4 s, none, and 1.0 |
| skew-2: `bench hub` on nine nodes, 45 to 75 s after 20 busy seconds | 55 finals came, the latest after 84.9 s. 396 scans of each record | 1,519 came, the latest after 2.9 s. 1.0 |
| The same, while the other programs run | | Finals are up to 28 s late, and are on time within 15 s of their end |
| Four readers and a far merger, without cuts or names | 4 of 8 finals differed, and 5 windows came from the table | None |
| The same, with cuts but without names for readers | No final differed, and readers met 40 times | They never meet |
| A merger that is 45 s late under corrections, without pinned slices | 1.07 to 1.13 scans of each record, over six seeds | 1.00 |
| Three sets on three of eight shards, with late records and revisions, without guessing at the others' restatements | 1.74 to 1.87 scans of each change, over three seeds | 1.09 to 1.15 |

The last row came from [the machines](hub-on-80-machines.md), where each change was scanned 58 times, on 32 shards. A leader guessed at the other shards' sets only for seals and stragglers. That run had named cuts, and every final came within 3.3 s.

## What failed

- **Steps only while records move.** The first build took steps only for sets that can regroup, and only within ten minutes of a move. It needed a second path for the other sets, to share their scans. It also left a table's first move to luck.
  `SlowMachine.AddsNoScans` then failed with no move at all, because a few more bytes in a message had shifted its schedule. Without steps it passed for one of six seeds, with 3.6 to 4.4 scans of each straggler. With pinned seals alone it passed for three, and with steps for all six, with 2.8 to 3.8. So all live sets take steps.
- **A wrong guess.** `LaggingShard.CostsNoScan` began to fail, and we blamed the pinned records, which were charged to the views' memory. It passed once they were not, and failed again with the next shift of its schedule.
  The cause was older. A combiner dropped the finals that waited for a late shard whenever the views' memory was overfull, though they took a tenth of it. That failed two of four seeds. It now drops them only if they take half.
- **A wrong answer, in one of about 400 steady seeds.** An old pinned snapshot was kept again behind newer ones. A search for lost cells took it for its count of changes, though it lacked records that had been saved ahead of the seal. A search now needs the seal too.
- **Cuts that nobody passes.** A set with longer slides never reaches a shorter one's last edge while the watermark rests. So that cut stayed for its whole minute, and [held up `VACUUM`](bugs/cuts-1-pinned-cut-holds-up-vacuum.md).
- **`Backlog.IsScannedLittleMoreThanOnce` failed too,** with 1.35 scans of each record, and 1.06 to 1.12 for seven other seeds. We first suspected bases that are later than the cut, and allowing those changed nothing.
  One shard was just over two minutes behind, and read 20 s at a time. The others could not use the halves of its panes. Those are now cut every 5 s.
- **A first test of pinned slices passed without them.** A merger asks for up to eight slices ahead of its work, so it is late for those only after 40 s.

## What it costs

- A set that is behind takes a round for each edge, or for each 5 s if its edges are closer and it is over 2 s behind. Beyond a minute it leaps, as before.
- A query of closed windows whose shards differ waits for a restatement, which it has issued at once, where it met the shards within 100 ms. Subscribers follow that restatement like any other.
- A subscriber's window that came from a named cut is read again at its next change, since row changes lead on only from the newest panes.
- Leaders hold up to a sixteenth of `--memory` in flushed records while a shard is late.
- A set whose shards need not agree was later allowed to skip cuts while it is behind. Steps had put it 75 s behind an overloaded leader, against 25 s.

These are single runs on four nodes and four cores of a busy host. The later program has the other changes of its day too.

| run | 872ca93f | 72155d45 |
|---|---|---|
| `bench grid --meters 1000000 --seconds 22`, records per CPU-second | 63.8k | 61.1k |
| `bench hub --meters 300000 --speed 3`, in the 15 s with finals: cores, and the latest final | 1.4 to 1.8, and 1.0 s | 1.8 to 1.9, and 1.1 s |
| Revisions in those 15 s | 829 | **None** |

We stopped both runs of the hub before their checks. The last row may be a fault, and was not traced. One suspect is that a refresh does not update a set whose open panes are past its next seal.

## What is left

- **Open windows have no named cut.** Their readers still meet, and compute from the table after four tries. That is one scan for one query, and moves no final. A tail at a named restatement would do, but it must be named before any shard passes it.
- **A cut does not name the versions of small dimensions.** A partition may already have logged a later version for another pull, so it would take versions that move only at cuts. A backdated change that lands between two leaders' fetches still has its final read again. If that happens four times in a row, each view computes it from the table.
- **A final that differs empties the view's log,** so a subscriber that is behind has its earlier finals assembled again by the mergers.
- **Revisions have no named cut either.** On 80 machines, one view had none for 119 s, against a limit of 30. We did not trace why. 1,076 finals differed there in the 40 s in which 119 leaders moved, and two in the rest of the run.
- Before an upgrade is finalized, all is as it was.

## Checks that changed

`MovesInLargeWindows.SubscribersWaitForTheShardsToAgreeOnChangedWindows` waited for four disagreements under a merger that keeps stalling. None comes in five minutes now.
Its successor has the same faults for 30 s. It expects no disagreement and no recomputation, and checks every message. No test now reaches the pause of up to 20 s, which remains for the cases above.
