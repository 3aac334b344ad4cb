# Raft on one shared log

## Old and empty disks

**Problem.** A replica that has forgotten a vote or an entry can elect a leader that lacks saved records. An old
disk looks valid from inside.

**Choice.** The witness names a lineage and the sequence number of the last synced frame. Votes are in the log too,
so one number covers every group. What a replica may do when the witness does not vouch for it is in [lineages.md](lineages.md).

## Damage in the log

Cutting the log at the first bad frame would lose every group's later entries, and usually the checkpoints too.
Instead each entry names its predecessor, so whatever still chains from a group's base is a true Raft log. Bad frames
are skipped, and the node takes a new lineage, as after an old disk. Damage, a torn tail and an old disk then share one path.

## Syncs

Processor time of one 96 KiB direct write and `fdatasync`, on a loaded 32-core virtual machine with ext4, in two runs
of 200:

| file | µs |
|---|---|
| growing | 376, 237 |
| preallocated with `fallocate` | 320, 192 |
| overwritten | 246, 139 |
| growing, `RWF_DSYNC` | 402, 271 |
| overwritten, `RWF_DSYNC` | 304, 107 |

So every released segment is recycled. The first version kept one spare, which wasted most of them, since they are
released in bursts after a flush. `RWF_DSYNC` made no clear difference.

The number of syncs matters more. Three rules were tried, in a simulation of 1,500 entries a second:

1. Hold a write only if it or the last one had several groups. With a fast disk each write has one group: 1,500 syncs a second.
2. At most one sync in 8 ms: about 125 a second. A sender that waits for each answer would be held to that rate too, so holds
   that gather nothing turn the rule off.
3. The same, but each write first waits 4 ms. When the nodes propose in step every 20 ms, one sync takes a node's
   own entries and its peers': 50 a second. Three real nodes at 290,000 records a second made 61.

## Catch-up

The leader only tells a follower where its log now starts. The follower pulls a snapshot from any replica, so a
damaged state machine and a lagging follower share one path, and a leader with a bad file is not the only source. A
wrong guess was that such a follower could count toward commits at once; see [simulation.md](simulation.md).

## Liveness

One heartbeat per pair of nodes, and a keep-alive per group each second inside it. A digest of the groups led would
save the keep-alives, at the price of a protocol to repair a mismatch; they add no message, so it was not built. A
leader hands over without pausing proposals: the successor has been sent the whole log ahead of the notice.

## Moves that go wrong

**A leader with an old catalog.** It could take back a voter that the catalog had let go. That was known, and thought harmless: such a replica keeps its
files while its log is past the floor. But with an empty disk it has no log to go by, and if the group needs all its voters just then, it waits for good.

| option | |
|---|---|
| A node opens any group whose voters ask it | Treats the symptom, and lets a dropped table's stragglers make replicas again |
| Log the placement's version in the membership | Needs no messages, but changes two stored formats. And `recover` can take the catalog's versions back, after which the group would never move again |
| **A new leader moves nothing until its node has confirmed the catalog** | Chosen. A move is released only after a leader has confirmed its members, so any later leader then sees it. It costs one round trip, asked for only when a move is due |

**Stuck moves held up the others.** A node copies two replicas at a time. A move was left out of that count if two of its nodes were lost, but a group also
has no leader with one node lost and another wiped. Two such groups took the places of the only node that could receive, and the dead nodes' other
replicas were never replaced. It depended on the placement: a test on real processes failed in 6 of 27 runs, and in none of 36 after the fix. The steward
had guessed from the catalog which moves were stuck. It now asks the replicas whether they have a leader and room.

## When followers hear of a commit

A follower learns of a commit with the next entry, or within 100 ms. `GroupOptions::prompt_commits` tells it at once, for one more message to each follower.
No group of a node turns that on, since leaders answer the reads. Only a test of followers' state does, and its cost has not been measured.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The shared log

A node's groups share one log, in `DATA/log`. All that they append in one turn of the event loop goes into one
direct write and one `fdatasync`, and into one message for each peer.

| | |
|---|---|
| Syncs | A lone write is synced at once. Sustained writes wait 4 to 7 ms for company and are synced at most every 10 ms, unless 1 MiB waits or nearly all busy groups have joined |
| Segments | They grow to 32 MiB, and are recycled once every replica has their entries and the local state machines have stored them |
| Size | Past 4 GiB, or when the disk has less free than 1 GiB or the log's size, state machines are made to flush and nothing is kept for a replica that lags |
| Age | A segment is recycled within an hour, whatever a replica that is down still lacks |
| Full | At 6 GiB, if a state machine still has not flushed, or with less than 128 MiB of disk free. The node then hands over what it leads and takes no more entries, but for the catalog's and those that an election or a move needs. The other two replicas go on; if one of them is full too, writes are refused and reads go on. `log_full` is 1, and `millrace status` says so |
| The reserve | Where a group has no majority with room, those 128 MiB take its seals and cutoffs, so finals and [retention](../docs/internals/storage.md#retention) go on while 2 MiB are free. Records that were logged ahead of those are taken too, but leave 32 MiB if a group has over 256 KiB of them. Leaders log saved windows while 34 MiB are left. 64 MiB of the reserve are [allocated](../docs/internals/formats/consensus.md#the-reserve), and count beside what is free |
| Memory | An entry leaves memory once it is applied and sent. A follower that lags is fed from disk. Once unflushed records are a quarter over [their share](../docs/internals/storage.md#memory), a follower takes no more until it has flushed |
| A write or sync of the log that the device fails | The node stops. Restart it once the disk is sound. It also refuses to start if the disk fails to read its log: give it an empty one |
| Any other failure to write the log, as for want of room or descriptors | The node tries again, and meanwhile counts as one whose disk hangs. It stops after 5 minutes |
| A manifest or small group's file that cannot be opened | That replica counts as damaged, and is rebuilt |

A replica that needs entries which are gone restarts its log where the leader's begins, and fetches the state
before that as files, three groups at a time. Each file comes from whichever peer has it and is free. If the log has moved on
meanwhile, it fetches only the files that are new. It counts toward no majority until it has them all.

A node starts sending and receiving such files at 200 MiB/s. Every 100 ms that rate rises by a quarter, or falls by a quarter if a write of the node's log took over 10 ms. It never falls below 64 MiB/s.

### Failover

Nodes exchange one heartbeat per pair, whatever the number of groups, and an idle group costs no sync. On a slow link, each arriving part of a long message counts as a heartbeat.

| fault | noticed after |
|---|---|
| The leader's process ends | Its connections close, at once |
| The leader is paused, or cut off in either direction | 1 s of silence |
| The leader has less than 256 MiB of disk free | It hands over at once, to a replica that has more |
| The leader's loop runs, but is too busy to serve its groups | 3.5 s, since heartbeats leave between its callbacks |
| The leader's disk hangs | Its followers commit without it, and it hands over after 2 s. So it does if only a read hangs. Scans, finals and reads of views then go on at the new leaders |
| The leader's flushes fail, all stand still for 2 s, or one does for 5 s | It hands over once its [pressure](../docs/internals/replication.md#pacing) is over 0.9 |

An election then takes two round trips and two syncs. It begins with a trial that changes nothing, and a replica
that still hears its leader refuses it, so one bad link deposes nobody. Time in which a node itself did not run is
not counted as its peers' silence. The first replica of a group is its preferred leader, and gets leadership back
after it has kept up for 2 s, unless its last sync within 30 s took longer than that. Replicas stand in their order, so the next leader is the [heir](../docs/internals/storage.md#followers-copy-their-leader), unless the other follower has a longer log.

A process whose call waits for a silent node asks that node's successor whether it has lost it too, and if so turns there at once. So
processes that call each other in a chain do not each wait a second. A node that hears no other stops dialling new ones.
A node that has lost its link to a leader calls it through another replica, or through some other node if it reaches at most one of them.
