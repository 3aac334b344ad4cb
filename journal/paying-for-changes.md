# Paying for changes

**The rule:** a change costs what it touches, or is paid for before it is acknowledged. The rejected options below were judged by reasoning, and not built.

## A late batch

The change logs keep a thirty-second of `--memory`, and a busy table's sets pull every 10 to 12 s. A batch that is saved in 3 s overflows them, and all its time is then read again.

| option | why not, or why |
|---|---|
| Larger logs, or reading the rows back from the Raft log | A final would still wait for the scan of the whole batch, which grows without bound |
| Leaders note the positions of each pull | It needs a lease for each set and shard, and nothing tells a merger to come sooner. The batch would stand still for up to 12 s |
| The clock issues a restatement at once | Each one makes subscribers' work, and it spaces wide ones on purpose |
| **Leaders ask the mergers, only once their logs fill** | Chosen. It costs nothing otherwise, and the merger knows which sets are suspended or gone |

The writes wait in the admission queue, where their memory is counted. They leave their feed's line, since unnamed writes of one sender share a line with its live rows.

Three nodes of one core and 1 GiB, 450 views, 3.4M late readings, on a host that was busy with other work. Each figure is one run.

| | before | after |
|---|--:|--:|
| Latest first final | 13.1 s | 2.4 s |
| Stored records scanned in 45 s, beside 1.8M new ones | 444M | 2M |
| Cores in use over those 45 s | 2.14 | 0.81 |

The cost is that such a batch is acknowledged only as fast as the views take it in.

## Lost extremes

A maximum that is deleted from every pane of a window can be found again only by reading that window. The question is who waits for that, and how often it is read.

| option | why not, or why |
|---|---|
| Mark the stretches stale, and drop the search | One lost cell would have a pane of a million groups read again, and its subscribers sent whole windows |
| Keep runners-up in every table | It costs every plain load, and a faulty meter with differing values holds all three |
| Search only for values above a guess | Small groups make the guess so low that most records pass, and a miss costs a second scan |
| Apply a `DELETE` a minute of event time at a step | Finals would show half of a statement by design, and an erasure cannot be divided so |
| **The sets that lost cells leave their round** | Chosen. Short and long searches are apart, so a set with a short window does not wait for an hour's scan |

A busy table's history is dropped instead of searched, if that would take over a minute of records while a final is due. Subscribers that want those windows then compute them again, in the background. That trades work for a prompt final.

On three nodes of one core under 300 views, after a `DELETE` of 885 rows from 36M (one run each, on a busy host):

| | before | after |
|---|--:|--:|
| Latest final of a plain count | 9.8 s | 0.3 s |
| Stored records scanned in 40 s | 37M | 78M |
| Cores in use over those 40 s | 0.74 | 0.88 |

In one more run the `DELETE` came a second before an edge, and 24 of the views were timed. Twelve had lost nothing, and took 0.4 s. Six with windows of a minute took 1.0 s. **Six with windows of 15 minutes took 6.0 s,** which is their one scan. That grows with the window, and is still open.

## A backdated row of a small dimension

| option | why not, or why |
|---|---|
| Give such sets more edges | An hourly set would keep 12 or 60 panes instead of one, all the time, and a monthly one thousands |
| Log the touched records, as for a colocated dimension | A price touches a quarter of all records. One entry holds 64k, which is seven seconds of one partition at full size |
| Leaders read both versions inside the seal's answer | All sets with the same joins would wait for it |
| **A second pull from the same snapshots, as for lost cells** | Chosen. It reads the changed time twice, so it is used only for a third of a pane or less |

Late rows and corrections in the same round made this hard. A record that came with the delta must not also be taken out under the former version, or a maximum would count as made up by a record that it never had. So both readings leave out the keys of the delta's rows, and the delta's removed rows join the former version.

In the test, a price that is 100 s old scans 8,000 records of a pane that has 71,600. That is twice the least, since each of two shards asked by itself.

## A feed that catches up behind the read mark

The design review feared that its rows would have the open panes dropped again and again. Earlier work had mended that: rows are only marked once the log is half full, and slices then wait for the slowest feed. `ChangeCosts.AFeedThatCatchesUpHasEachRecordScannedAtMostThreeTimes` passes with no change. Such a feed is not slowed, since it holds the watermark.

## Built, and not kept

Both passed their tests, but so did the code without them.

- **No leadership for a replica whose change log is too short** (`patches/cold-change-log.patch`). A leader that lacked ten seconds of late rows would have whole windows read again. But a node that was emptied and got a snapshot had enough of them by the time it led, probably because a snapshot is older than the log's end. On 80 machines, no pane was read again through the loss and return of a zone. `ChangeCosts.AnEmptiedNodeThatLeadsAgainHasNothingReadAgain` guards that.
- **Snapshots that wait 12 s for a search** (`patches/snapshots-for-errands.patch`). By reading, a leader that answers more than 3 s before the slowest may have let them go. A test with one leader held for 8 s did not show it, and a `VACUUM` would wait for them.

## Still open

A set drops its history up to the last stale stretch that no final needs, and nothing reads it back. Each view that wants those windows then computes them by itself. A steady seed of the simulation shows 151 such recomputations for seven changes of a dimension. The 540 recomputations after a zone's loss on 80 machines may have a like cause, and were not traced.
