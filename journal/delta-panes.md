# Late records travel as delta panes

**Problem.** A restatement in 0.4.0 dropped every leader's open panes, dropped a set's sealed panes from the first change on, rebuilt its running sums, and had both followers copy
all its panes again. One late row under a five-minute sliding view caused 90,001 to 930,001 records to be scanned. That was bearable for `CALL restate`, and is not when a restatement comes every 2 s.

## Counting each row once

A scan cannot leave out a late row, so whatever reads the table gets all changes up to its snapshot. The question is how a merger knows which of them its sealed panes have.

| option | why not |
|---|---|
| Read the changed panes again | With 2% of records up to an hour late, every pane changes in every restatement |
| Leaders patch their cached sealed panes | The cache then has a place in the change logs too, and shards that ask at different moments need deltas up to that place and not up to the snapshot |
| A place in the logs for each stretch of a merger | Copies, files and requests would all carry a list of places |
| **One count for each partition, for all of a set's sealed panes** | Chosen. A leader remembers at which counts it sealed each cached stretch, and brings both those and the merger's panes to its snapshot |

Only the last was built. Rounds that change sealed panes run one at a time for a set, so no delta can be applied twice or out of order.

Rows that no change log has make their stretches stale. Discarding such an answer and asking again with those stretches read whole was the first plan. It never ends while a load of history goes on, since each
attempt finds new stale stretches. So the answer is kept, and only the stretches that were stale when the set last went forward hold up its finals.

## Copies and files

Sealed panes were copied by time range, which sends a whole pane for one changed cell. A journal of steps from one set of counts to the next would send only deltas, but two mergers' journals diverge at a failover.
Now each pane has an id, and a copy or a save carries the panes that the other side lacks. That also replaced the rules for seams, for differently joined panes and for thinning. The price is 8 bytes for each pane in each request,
and that one damaged file now costs the whole set, where it used to cost the files after it.

## Finding the rows that changed

Results have *at least* the changes of their restatement, so two subscribers with the same number can have different rows.

| option | why not |
|---|---|
| Send the present row of every group that restatement N touched | It has no earlier rows, so a group that fails `HAVING` must be sent as removed whether or not it was ever there |
| Send rows before and after, and apply them if the subscriber's version has the same count of records | Shards take in changes at different moments, and equal counts can hide different rows. Each subscriber would keep state for every window |
| **Compare every version that the merger gave out with the newest** | Chosen. Whatever it cannot vouch for, it says in the result log, and subscribers read those windows |

The touched groups are cut out of the panes before and after, and go through the ordinary slider and assembler. Joined panes now keep their groups in order, so that this is a search.
A pane that came in one piece, or has under an eighth of the groups, may be unordered, and is then passed over once.

## Figures

One late record under a 30 s window that slides by 10 s, on three nodes, seven times each. The time is that of all workers of all nodes in the 2.7 s around it, idle work included.

| groups | worker time, median (range) | until a subscriber of changes has the rows |
|---|---|---|
| 10,000 | 1.4 ms (0.9 to 1.7) | 0.22 to 0.49 s |
| 1,000,000 | 2.5 ms (1.2 to 4.9) | 0.39 to 0.49 s |

`millrace bench grid --seconds 60 --seed 1`, with all six nodes and the load on four cores of a busy machine. Every run was right. There are only two of each, so these are rough.

| | CPU-seconds | of which views, for each record |
|---|---|---|
| 0.4.0 | 79, 85 | 205, 204 ns |
| With delta panes | 91, 97 | 172, 241 ns |
| And `--late-percent 2 --late-seconds 30` | 142, 113 | 562, 257 ns |

The first late run shared the machine with a load average above 130. The second scanned 90.2M records for 87.5M saved, so next to nothing was read again.

Records that are up to an hour late need an hour of event time, so that was run once each way with `--meters 100000 --speed 100 --nodes 3 --seconds 40`. **It misses the aim of 1.5 times.**

| | CPU-seconds | views, for each record | reads of windows, for each record | finals, p99 |
|---|---|---|---|---|
| No late records | 68 | 792 ns | 5 ns | 0.27 s |
| 2% up to an hour late | 166 | 3,093 ns | 1,350 ns | 1.9 s |

No record was read twice. The cause was not profiled. A likely one is that each seal brings a tiny delta for each of 360 stretches of each set, and at that speed ten windows close every second.
The reads are those of the windows that are sent whole again.

## What went wrong

- **Open windows lacked late records.** A reader asked for pending changes only if they altered a final, and an open window has sealed panes too. The simulation failed 33 of 200 seeds.
  A reader's refresh now brings the partitions' counts, so the merger sees that by itself.
- **A window can lack a change that no delta tells of.** One merger publishes it, and its successor seals it again with a newer record. The successor first doubted its row changes until it had reached the watermark
  as it knew it, which can be behind its predecessor's. It now goes by the partitions' seals, and doubts again whenever a follower arrives from another merger.
- **It compared only the windows that it had published itself,** and so missed one that it sealed between two deltas. One seed in 400 of the property test found that.
- **The benchmark has late records without being asked.** Its meters with wrong clocks are days behind, and are now saved. Each hourly view recomputed their windows in every restatement, unless their rows had differed.
  With 400,000 meters at eight times the speed, 20 s took 71 CPU-seconds, against 11.9 in 0.4.0. Reading a window at most every 30 s and sharing surveys brought that to 26.
  What is left there is a pull for each view and each old range, and stays until views share their recomputations.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The path of a restatement

1. A restatement is done, or a reader must count a pending change. The merger makes a pull that seals nothing new, unless a seal is due anyway. After a restatement it rests for 10 ms for each pane set, at most 5 s, unless a reader waits. A busy table waits for its next seal, unless a subscriber wants the changed rows.
   An erasure has the clock issue a restatement at once. A busy table takes such ones in at the next multiple of 5 s, unless a reader waits or the last pull has failed.
2. Each leader aggregates the rows of its change logs after the merger's counts into **delta panes**, for the time that the merger holds. It reads no stored record.
3. The merger puts each delta beside the pane of its stretch, and adds it to the running sums. Panes of like size are joined, so a small delta never rewrites a large pane.
4. For each view that has subscribers of changes, it takes the groups that the deltas touch out of the panes before and after, and assembles only those.
   It publishes the rows that differ, within the view's `restate_within`. This runs in the background, on one worker for each shard.
5. The followers copy the panes that they lack, by id.

A correction also sends **removed panes**, of the rows that it replaced or deleted. Sums and counts subtract them. Another state stays as it is if those rows have left no trace in it, as when a maximum came from another record.
If the table has a `version_column` or a colocated dimension, each minimum and maximum has **runners-up** beside it: the counts of its group's three best values, which tell the next extreme.
Otherwise, or once all three have gone, that group's cell in that pane is lost. Before it applies the answer, the merger reads just those cells again, from the snapshots that the leaders answered from. If a leader has changed since, the stretch is stale.

Panes take in changes whenever they are pulled, so a window that is labelled with restatement N has all changes through N and perhaps later ones. Two subscribers may therefore have different versions of it.
The merger keeps the panes of each version that it has given out since the last restatement, and compares every one with the newest.

| exception | what happens |
|---|---|
| A view keeps a top N, or a window may have failed in a group that did not change | All the shard's groups of that window are assembled. If its top or its error may have changed, the subscriber's node reads it whole |
| Another merger may have given out the window, or the merger no longer has its panes | The result log says so, and the subscriber's node reads the windows that the table clock says were changed |
| No change log has the rows, as after a restart or in a load of history | Their stretches are **stale**. If a final needs them, the set reads them again in the rounds for catching up, and its views wait. Otherwise the merger drops its history up to there |
| Retention has cut a window | Every replica drops the panes that count an expired record, and saves its cache on disk again. No erasure could subtract that record, so no change is computed from them |
| A loss is accepted | Counts may then stand for other changes, so every set starts again from the table |

A set that reads stale stretches again leaves those that go stale meanwhile for its next turn. So its finals go on during a long load of history.
If two revisions in a row find stretches stale that take under a second to read, the next four read them again together with their tail. So revisions go on while a small dimension's past keeps changing.
