# A voter is a node and a lineage

[docs/replication.md](../docs/internals/replication.md#old-and-empty-disks) has the rule. This is how it was reached.

## The problem

0.2.0 named replicas by their node. One that might have forgotten something asked its peers for reports of their logs, and voted again
once it had enough. A node that had never held the group, or had let it go, reported an empty log: no state was taken for evidence.
Twenty runs with 609 random faults and 307 moves lost nothing. Three directed cases on real processes did.

| case | lost |
|---|---|
| Three nodes grow to five. The two new ones are down until they are replaced, and an old one gets an empty disk | 1,690 and 1,881 of 10,000 records |
| A replica misses a move, and the move is undone while the newcomers are down. No disk is bad | All 10,000 |
| A node moves to a new machine and later back, to an old disk with an equally old witness | 100 of 200 |

Each time `status` said "Healthy", and the sound copies were overwritten when they returned. The rule had already been patched three
times for learners and removed voters ([simulation.md](simulation.md)), so it was replaced.

## Options

Each was put in a model and searched.

| rule | result |
|---|---|
| Reports, as in 0.2.0 | All three losses replay, and an unguided search finds each kind |
| Replica ids, tombstones on the nodes, and reports that carry an incarnation number | One empty disk and one reboot stop the group for ever, since the rebooted replica awaits a dead id's report. An old machine still loses entries, since a voter added later never stored the incarnation |
| Removing the witness at a clean stop | Not searched. It misses a machine that is left after a crash, and makes every restart a reboot |
| **Lineages in the membership, and floors in the catalog** | Holds. It needs no reports, and no state of recovery |

Every clause is there because the model fails without it. `consensus_test --gtest_filter='Model.Needs*'` prints these histories.

| without | what happens |
|---|---|
| Lineages | A wins a term, loses its disk, and the term is won again |
| One vote a term, even for the same node | The same, with the votes that A had before |
| "All voters" as a quorum | Two reboots stop the group for ever |
| Three voters at least | A deposed leader removes one voter, and the other, emptied, is then "all" |
| Learners that may stand | The best log is on a node that does not know that it votes |
| Striking out before naming | A deposed leader names the emptied B, and goes on with it |
| Floors | Two removed nodes elect an old log, with no bad disk |
| The floor's term | A deposed leader goes on with a wiped former member and an old disk |
| The guard on dropping | A late floor deletes a voter that was added again |
| Keeping the term on dropping | A replica votes, forgets, and helps the deposed leader to commit |
| Learning floors again before the next bad disk | A wiped former member, a replica that missed the move and the next bad disk are "all" |
| Expiry | A frozen leader adds up the answers of two disks that were lost in turn |

| nodes | terms | entries | reboots | bad disks | searched |
|---|---|---|---|---|---|
| 3 | 3 | 4 | 1 | 1 | All 71 million states |
| 3 | 2 | 4 | 0 | 2 | All 5 million |
| 4 | 2 | 4 | 0 | 1 | All 82 million |
| 4 | 8 | 14 | 3 | 4 | 8 million walks, with partial and delayed appends |
| 6 | 12 | 14 | 4 | 4 | The same |
| 5, from an upgrade after a move | 8 | 14 | 4 | 2 | 400,000 such walks |

The model leaves out snapshots, compaction, timers, unsynced writes and `recover`. Random faults in `consensus_test`, now with moves back,
late floors and dropped replicas, cover all but the last, and directed tests cover that.

## What building it changed

- **Caught up** first meant holding the leader's commit index, which a slower follower may never do under load. It now means holding the last
  change of membership. The model holds with that too.
- **An answer's age** cannot be counted from its arrival, since a frozen leader finds old answers in its sockets. A follower echoes the time at which
  the leader sent. Votes have no such stamp: a late one counts, but not together with another, so a slow disk can still elect.
- **A replica that awaits a snapshot** counts toward no majority. Counted out of "all" as well, it would stop writes for a whole copy after a power
  loss and one empty disk. Its log is true, so it counts there, as long as most voters have the data.
- **A leader with a stale catalog can undo a finished move,** and then no move's end records a floor. So the membership remembers its last removal, and
  any node that sees one past the floor, or holds an unwanted replica past it, asks for a new floor. The same request gives old groups their first.
- **A damaged entry** is one replica's lapse, not the node's. It changes the lineage of that replica alone.

## Wrong guesses

**The upgrade.** Older removals left no floors. The first answer was that a replica without a log does not vote until its group has one. An exhaustive
search agreed, but it had no partial appends. A walk failed after 32,563 tries: two former members are each sent only the first entry, and then elect
with a replica that missed the move. Now a log that names no lineage needs the vote of every node that the catalog says holds a replica. That also lets a
group survive a power loss and an empty disk before its first floor, which the first answer did not.

**Terms after a loss.** The survivors of `recover` took the next term. On real processes, one of four partitions then raised no alarm when the node that had
been given up returned: it had been in that very term, so its lost entries matched the new ones by term and index. The survivors now skip a million terms or more.

**What is committed.** A replica stores its commit index only with its next entry, so a returning node may not know that its last entries were saved. It
therefore keeps any command that the first entry after a loss would replace. That can stop a replica whose commands were never acknowledged, but only one that was given up.

## What it costs

An append and its answer carry 24 more bytes. A leader compares two numbers for each answer, and no strings.
A reboot costs two entries in each of the node's groups, and `status --wait` then takes 3 s longer. A node keeps about 80 bytes for each group that it has left.

Under callgrind, three simulated nodes committing 24,000 one-byte entries in 60 groups took 918 million instructions before the rule and 929 million with it.
Skipping the quorum until some follower is past the commit index brought that to 921 million.
