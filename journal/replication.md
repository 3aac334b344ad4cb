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
