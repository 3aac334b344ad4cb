# Each recovery begins a new incarnation

## The problem

`recover` let each group go on from its survivors, and left the nodes that it gave up in the same cluster. When one came back, the two histories were reconciled group by group: by
the last loss in each message and floor, by rival catalog versions, and by leftovers of lost tables. The notes in `bugs/` show how that went. Each of four rounds of fixes bred
new cases, and ten rows were still open, two of which lost data ([recovery-9](bugs/recovery-9-removed-node-recovered-in-isolation.md), [tail-1](bugs/tail-1-lost-table-outlives-the-survivor.md)).

Other systems do not reconcile. etcd gives a restored cluster a new id, TiKV and CockroachDB make the operator name the dead stores, and FoundationDB the surviving site.

## The decision

Only an operator accepts a loss, and different histories never exchange data. [The manual](../docs/internals/replication.md#recovery) has the mechanism. The cost is that an innocent node which was down must be copied again.

| question | options | chosen, and why |
|---|---|---|
| What the plan is | A whole new catalog; a change that the catalog logs | A change. The catalog often still has its majority, and a whole state would undo a statement that committed between the survey and the activation |
| How survivors agree on it | Freeze all, survey, then install; store on all, then activate | Store, then activate. A freeze would stop every table for as long as an interrupted command is not run again. A stored plan is activated by meeting any node that has been |
| Where a group's rescue is kept | In the catalog; in each survivor's identity | The identity. A node that later joined empty would otherwise be rescued again, from nothing |
| Who tells the clocks of the loss | The command; each partition's new leader; the catalog's leader | The catalog's leader, from a list of closed tables in its state. The command may be dead by then, and a table of 64 partitions would be restated 64 times |
| How a node stops | It exits; it stays up and refuses | It stays up, so that `status` can say why and `recover` can choose its side. Under systemd it would otherwise restart every second |
| Where `--rejoin` puts the data | Beside the directory; inside it | Inside, since the directory is often a mount point |
| A group with no survivor | It waits for its nodes; it begins again | It begins again. Those nodes never return with their data, so there is nothing to wait for |
| A replica whose leader lacks its committed entries | That replica stops; its node stops | The node. There is then one way to stop and one remedy, and no command that discards records |

### Which side goes on

No rule can pick the right side in recovery-9: its note has two histories with the same disks and messages. So both stop, but only in that case, which is that the old side has a newer catalog that
lacks a survivor. Stopping both always would let any forgotten machine take a recovered cluster down. Recovering stopped nodes marks the incarnation as chosen, and it never stops for that again.

Two incarnations of which neither came from the other are two clusters. That gives a way to rescue records, and ends tail-1. The default Kafka group changes with a chosen incarnation, or one cluster would move the other's offsets.

### When a group waits

0.4.0 let all the voters go on whatever their disks, and counted a loss if most logs were empty. A new group whose founders had rebooted looked the same: 26 of 1,500 seeds had such an election, and
the false losses caused after-2 and seeds-1. Waiting on that evidence would have turned each of them into an outage.

| evidence that a voter has lost its log | |
|---|---|
| Its log is empty, and its lineage has changed | The false alarm above |
| Part of the lineage stays with the disk | Takes bits from the number that safety rests on. A replica's own lapse would pass for a new disk |
| The disk joined after the group was founded, and the log is empty | A leader that slept through the loss refills one disk first, and then only one is empty |
| **The disk joined after the group was founded, and the group has not taken it in** | Chosen. It costs one bit in the ballot, and one term in `Quorum`, which elections, commits and reads share |

Shards are exempt. They hold nothing that cannot be made again, and can be younger than their table, by whose id the age of a group is judged.

### A lone survivor

It acknowledged writes from one disk. It now logs no records, and the catalog takes no rows, tables or views, until a second voter has joined. Seals and restatements are still logged, since reads need them.
No group is founded by one node any more, which ends lone-2 and the reserved lineage.

A copy of the lone voter's disk is all the voters of its own membership. If it were put back after the group had grown, it would elect itself. So would a copy from between a plan's activation and its election. The model shows both
(`NeedsFewDoubtedVotersToAskAllHolders`, `NeedsAPlanToLapseWithItsLineage`). The first clause covered one voter only, until long walks found the same with two, of which the other had missed the group's growth.
The price is that a reboot before the group has grown back needs a second `recover`, as any reboot beside a missing replica does.

### Old disks, and cursors

If most disks of a group are old copies and every node that knew more went back too, the cluster is bit for bit what it was when the copies were made, after a reboot. Any rule that goes on after that reboot goes on here. So the
loss cannot be detected inside the cluster, and only a subscriber knows more.

| what a cursor carries | |
|---|---|
| The clock's version | It differs between subscribers at one place, so they could no longer share one encoded message |
| Nothing new: the resumption takes a restatement number | Finals may overtake a restatement, so a sound cursor would look like a forgotten one |
| **The term in which the clock last resumed from doubtful disks** | Chosen. The clock records its seal and last restatement at each such term. A cursor from before it that is further on proves the loss. A node whose reading is behind its own cursor gives no term, so there is no false alarm |

A forged cursor can cause one restatement for each reboot of a clock's majority, and no more.

## A loss in a partition's last second (losses-2)

The clock records the partitions' positions once a second. A partition that went back by less than that, while the clock's leader restarted too, left subscribers with finals that counted lost records.

| option | verdict |
|---|---|
| Every final waits until the clock has logged its partitions' positions | It costs every final a round of the clock. It also misses a clock that goes back with the partition to just after its seal |
| Every election in doubt counts as a loss | Airtight, but each ordinary power failure would throw away the cached panes, save every roll-up again and resend 360 windows of each view |
| A cursor carries the sum of the partitions' change counts | Partitions that did not go back can make up for the one that did. A vector is too large |
| Subscribers wait for the restatement that numbers whatever they are about to get | Under steady late records each round begets the next |
| **A leader in doubt marks the time from its seal to the clock's as changed. Only pulls with unnumbered late records wait for the clock** | Chosen. The clock commits a seal before any partition logs it, so that seal is already the evidence for punctual records. After an ordinary power failure the marked time is a tenth of a second or nothing |

What no node can know is a late record that was given out, and then lost from most disks of both its partition and the clock before any restatement numbered it. Every disk then is as it would be had the record never come, and the cursor is the same too.

## What was checked

| the model, with a loss of two disks or two recoveries | explored |
|---|---|
| Three nodes, two terms, three entries, one such loss and one recovery | All 720,914 states |
| Three nodes, with three reboots and two bad disks too | 2,000,000 walks |
| Five nodes, with moves, and recoveries only | 1,000,000 walks |

The model does not recover a group that has a floor, and leaves no machine behind with its witness until a recovered group is whole. In the simulation a fifth of the seeds without retention end with a loss, and 60% of those
strike the recovery with crashes, pauses and cuts.

## What went wrong

- After the first build, most seeds that accepted a loss left a subscriber waiting for ever. A long call that was in flight when the tag changed had its answer ignored, and its peer still answered pings. A change of tag now fails all calls.
- `--rejoin` sometimes found no cluster. Its first call met the peer's link to the node's last process. It now asks for 3 s.
- The model found that a rescue must not admit an emptied disk before its loss is logged. If the plan then lapsed by a reboot, two emptied disks went on with no loss at all.
  Nor may a replica that awaits a rescue vote in an ordinary election, and a floor must end a rescue.
- Two of the model's older histories no longer failed without their clauses, since they emptied two disks. They now restore one.
- Shards were exempt from waiting for a rescue, since all that they hold can be made again. But once a shard had been rescued onto a node that had not founded it, its three founders could come back empty and found it a second time.
  The two histories then met, and two to four of five nodes stopped, in half the trials with twelve tables. A rescued shard's founders are now its survivors.
  Withdrawing the exemption from every shard that had moved was tried first, and left one waiting after an ordinary replacement.
- In the model, a leader promoted a learner on an answer from its earlier disk, which made two voters emptied. Real answers expire before the next bad disk, and now the model's do too.

## What is provably lost

K12 is a saved window of which some pages and all records are gone. The missing rows exist nowhere, and the rest alone would be a wrong answer. So the error is right, and is a stated limit.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Recovery

1. `millrace recover` surveys the nodes and makes a plan: a random id for the new incarnation, the nodes that it gives up, and the voters of each group that waits (`node/diagnosis.cpp`).
2. Every survivor stores the plan in its `identity` file. Only then is it activated. A survivor that misses the activation takes it up when it meets one that has not.
3. The incarnation is part of the tag that every message carries, so activation cuts a node off from all that have another.
4. The groups are **rescued** in order. A rescue makes the plan's voters the group's members, all struck out, so the election needs each of them and the best log wins.

| first | then | last |
|---|---|---|
| The catalog elects a leader, and logs the plan | Clocks and shards elect theirs | The catalog's leader has each table's clock log the loss, and opens the table's partitions |

So no clock deletes by a retention that is not yet in doubt, and no view keeps what its table has lost. Nodes that were given up are replaced at once, and leave the catalog when they hold nothing.

Nodes with different tags exchange only their lists of incarnations (`catalog/model/incarnation.cpp`):

| the two nodes | what happens |
|---|---|
| One's incarnation came from the other's | The older stops, and tells the rest of its incarnation |
| The same, but the older has a newer catalog, which lacks one of the plan's survivors | Both stop, unless the operator has since chosen the successor by recovering it again |
| Neither came from the other | They are two clusters, and ignore each other |

A client follows its cluster into a successor.

### Losses that nobody accepted

Old disks look like a reboot to their group. So if most of its disks are old, or one is old and one empty, it goes on, and it is others that notice what is missing. They log an error and count `raft_losses_unaccepted_total`.

| the group | is found out by | and then |
|---|---|---|
| A partition | The table's clock, which records how far each has come | Its windows are restated |
| A clock | A node that has had a later reading, a partition that has logged a later watermark or restatement, or a subscriber whose cursor has one | All windows are restated |
| The catalog | Any node with a later copy. So that the two cannot be confused, the catalog skips versions and about 100,000 ids whenever most of its nodes have rebooted | That node stops. Retentions are in doubt, and logins are locked |
| Any | A replica with committed entries that its leader lacks | Its node stops |

The clock's record of the partitions is up to a second old, so two rules cover a final that came since. A leader whose election may have lost entries asks the clock for its seal, and marks the time from its own seal to that one as changed.
And a leader gives out no pane with a late record until the clock has committed that record's place in the log.

If the clock's disks go back together with the partition's, only a cursor can show it. A cursor names the last restatement, so it cannot show the loss of a late record that no restatement had numbered.
