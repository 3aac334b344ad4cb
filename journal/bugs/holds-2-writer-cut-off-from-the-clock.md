# holds-2: a writer that cannot reach the clock is passed unnamed

A write waits 1.5 s for its table's clock and then goes on, since a clock that is down moves nothing. But the clock may be up, and only out of this sender's reach. It then passes a write that it has never heard of, and the final is short and names nobody. The window is restated afterwards.

A node finds a detour, but that takes a second of silence, 400 ms more, and a question to another node. In the simulator, with the clock on three other nodes, the write won that race in every round.

| option | verdict |
|---|---|
| Wait for the clock without limit | It stops writes whose partitions have their majority |
| Always wait longer | Every loss of the clock's majority would cost that |
| Ask other nodes whether they reach the clock, and wait for a detour only then | The first fix. A client gets no detours, and a node gave up after 6 s |
| Let clients ask that question too | They could have a node dial any address, and would still have no way to the clock |
| **Send the report itself through three nodes of the table** | Chosen. It serves clients and nodes alike, keeps the hold renewed, and has no limit of time. It replaces the question |
| Have partitions tell the clock of senders that it has not heard | Added later, for the writer that is cut off together with the nodes that it asks. See below |

**Invariant: a write goes on unannounced only after its sender and three nodes of the table have failed to get an answer from the clock.** The write waits for that outcome, and no longer for a timer. A sender also forgets that the clock was down once it has stopped trying.

That left a write which is cut off together with all the nodes that it asks. It was passed without a name.

## Partitions speak for the writer

**Invariant: a partition gives a final no time that a write may still reach, until the clock has committed that it knows of the write.**

Rows that go unannounced carry their sender and its age. A leader that is in touch with the clock tells it before it takes them. Any other logs the sender in its header with the rows, so a failover or a restart loses nothing. It then tells the clock in every report, and a read for a final waits until that is committed.
The clock waits 3 s for such a sender, as for one that its predecessor knew of, and then names it. It also names the time from the watermark that the partition knew to the one at which it first heard of the sender. The age orders all this among the sender's own reports, so a plain outage of the clock names nobody.

| option | verdict |
|---|---|
| Ask every leader to pass on the report, and not three nodes | After a heal, the watermark can move before the report arrives |
| Keep the senders in the leader's memory | A leader that is cut off from the clock is the one most likely to be replaced |
| Only send them with the nodes' reports | A wrong guess was that the watermark stands still while a partition is missing. Stated progress moves it, so the name must also be added afterwards |
| Hold back the partition's seal | A new leader in doubt takes the clock's seal directly. Reads for finals are one place |

A name that is added afterwards is newer than the marks of a read that was waiting for that partition. So a recomputation also takes the names from its node's latest reading.

That reading comes by another link than the partition's answer, and a merger that heard the partition first gave the final without the name. So the partition logs the version of the reading that knows, its answers carry that, and a pull ends only once its node has such a reading. `UnheardWriters` in `src/window/tests` tests it.

## Panes that a merger did not pull

A follower that takes over sealed panes makes no such pull. If it had been cut off from the clock since before the name was added, it gave the final without it. So could a shard that inherits panes, or a node that loads them from its disk.

**Invariant: a merger takes in no sealed panes before it has the reading that their names need.** The panes carry that version to followers, heirs and the disk, and `ShardReplica::restore_those` is the one place where such panes enter a merger.

| option | verdict |
|---|---|
| Read the clock at every takeover | It needs no new field, but closed windows could not be read from a new merger while the clock is down |
| Send the giver's own version with each copy | A follower is often one reading behind, so the same would often happen |
| Check the version wherever a final is made | Those are several places, and each would have to deal with a clock that has gone back |
| **Carry the version that the partitions logged, and wait at the takeover** | Chosen. It is zero for a table that never had an unheard write, and old for nearly all others |

`AreNamedByAFollowerThatTakesOverWhileItCannotHearTheClock` tests it. Its first draft failed with and without the fix, because it looked for the names outside the encoded piece.

A roll-up's saver had the same fault for empty windows. It saves the edges of each absence even without rows, so that a view on the roll-up can name the write once the clock has forgotten it, and it took those from the reading that it had begun with. It now reads the clock after the windows, if one of them was empty (`AreNamedByTheEmptyWindowsThatASaverWasWaitingFor`).

Until an upgrade is finalized, rows carry no sender. A model tester showed the bug on five real nodes of the preview of 0.6 (suspects-5), which lacked this fix. [Later](../writes-are-known-first.md) it was extended to edits, and to the requests of a named feed that is open.

The tests are `AClockOnOtherNodes`, `AWriterThatNobodyHears` and `APartitionThatReachesTheClockSpeaksForAWriterThatDoesNot`, in `src/feed/tests/client_test.cpp`.

## Bugs of the first fix

The first fix shared its answer through a `Future`, which has one waiter, so a second write left the first waiting for good. The simulation found that, and `NorDoSeveralAtOnce` tests it.

In a build that still had the hanging writes, seed 219 left the watermark held by a write for a minute after its faults. A hung request of a named feed renews its hold, which would explain that.
The seed has shifted since, so this is not proven. None of 3,600 seeds showed it after the fix.
