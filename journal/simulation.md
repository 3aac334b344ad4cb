# The whole-cluster simulation

[docs/testing.md](../docs/internals/testing.md#the-simulation) says what it does. A seed takes about 0.2 s of one core. Seeds below
repeat only on the code of their day, since any change reorders events.

## Bugs that it found

| how rare | bug | fix |
|---|---|---|
| 1 in 4,000 | **Saved records lost.** A follower that awaited a snapshot counted toward commits, and gave up its log under pressure. Wiping the leader then took the only copy | It counts only once it has the snapshot |
| 1 in 12,000 | **Saved records lost.** A follower's log was restarted just past a membership entry. It needed no snapshot, but what it had applied was then neither on its disk nor in its log | It counts only once that is stored |
| 1 in 100 | One wrong clock set good records aside as `future` or `expired`: of two disagreeing clocks the lower was believed, and a node out of touch believed its own | The clock nearer the last agreed time wins, and records are left unacknowledged while the time is in doubt |
| 1 in 1,000 | A leader whose storage was rebuilt within one term was told that it led while its earlier proposals were outstanding, and stopped on an invariant | It first applies them |
| 1 in 1,000 | A recovering replica waited for ever for a voter that only its own old log still named | It asks the voters of the best log reported |
| 1 in 2,000 | A write took 2.0 to 2.2 s after one failure: a sender waited out the same silent node twice, for the clock and then for the partition | The router skips a node known to be silent |
| 1 in 10,000 | A sender resent through the node where its old request still ran. That one ended unacknowledged, so the new one's stated progress was dropped, though it was reported as recorded | The sender is told to state it again |
| Once | A subscriber that resumed after a restatement got restated windows labelled `final`, from a merger that had not yet heard that it was done | A merger answers only once it has. `restatement_test.cpp` fails without that |
| 1 in 9,000 | Damage that was found in one tree while the replica's other tree was being installed was forgotten. The replica could then lead, and answered no read | The install fails, and is made again |
| 1 in 4,500 | The file of a dropped table's clock stayed on the disk. A power loss, or a write that was still queued, could bring it back | The removal is synced, and a closed group writes nothing |
| 2 in 250 | The components of a tree whose manifest was damaged stayed on the disk until the next start | They are deleted after the install |
| Once | A group stayed stuck. Two replicas awaited a snapshot, and so counted toward no commit, and the third had not heard that the index they needed was committed | A request for a snapshot says what is committed |
| 1 in 3,600, once timing had shifted | **A final was never sent.** A read of history skipped a period as empty while one leader had not yet logged the seal, and that leader then took a record for it. It had lain hidden through 100,000 seeds | The look for records waits for the seal. `faults_test.cpp` fails without that |
| 1 in 25,000 | A merger copied restated panes from a peer before it heard that the restatement was done, and labelled their windows `final`. Reads had been mended for this, and publishing had not | It publishes only once it has heard. No test of its own |
| 1 in 200, then 1 in 12,000 | A write took 2.1 s behind a leader that had gone deaf, since it still talked, and then since its late replies seemed to show that it heard | Its pings say that it hears nothing, and a reply vouches only for the time of its call |
| 2 in 100,000 | **Saved records lost.** A partition moved to another node and back, so that a former voter was a learner. A replica with an old disk took that learner's log for empty, by the rule in the last row, and so never heard of the newer voters | It also waits for the voters that a learner names. `recovery_test.cpp` |
| 3 in 100,000 | A group stayed stuck. A replica that awaited a snapshot cut its log at a membership entry which the only replica with a state lacked | It cuts only at commands |
| 9 in 100,000 | The catalog's replica stayed on a node that had stopped keeping it | It is deleted once the node's catalog is current |
| 1 in 12,000 of the replication simulation | A learner alone had an uncommitted entry. It became the floor for three rebooted voters, and a learner cannot stand | A learner's entries set no floor |

## Seeds run

30,000 seeds from 2,000,000 passed on commit 1698e40, in 8 minutes on 10 cores. Before that, 44,000 from 1,000,000
passed on 4dd5bc2; the mislabelled restatement above was found by another seed afterwards, so bugs that rare may
remain. An earlier 600 passed under ASan and UBSan.

## Planted bugs

Each is a patch in `tests/simulation/planted`, and `tests/simulation/plant_bugs.py` runs them. The number is the first seed that failed,
counting from 0, on commit a20c9ba.

| bug | seed | symptom |
|---|---|---|
| Acknowledge before the sync | 7 | A query missed a saved record |
| Commit on one replica | 0 | The same |
| Trust an old disk | 76 | The same |
| Trust an empty disk | 74 | The same |
| Vote for a shorter log | 29 | The same |
| Read without confirming leadership | 25 | The same |
| Release the log before the state is stored | 0 | A write took over 2 s |
| Never sync the log | 7 | Replicas never returned to work |
| Never sync a component | 9 | The same |
| Scrub no component | 19 | Damage was never repaired |
| Take entries into a full log | 3 | A log outgrew its limit |
| Count a pane twice | 0 | A wrong final |
| Finalize with a partition missing | 16 | A wrong final |
| Finalize before the seal is logged | 3 | A wrong final |
| Save a record behind the seal | 0 | A wrong window |
| Keep panes after a restatement | 1 | A window lacked restated records |
| Skip the search of flushed components | 0 | A saved record came back `late` |
| Keep uncommitted rows after losing leadership | 3 | A query returned a record twice |
| Skip the finals between a cursor and the newest | 0 | A missing final |

The clauses of the rule that names voters by lineage came later. Each was given 300 to 600 seeds, and then the tests of its layer:

| bug | caught by |
|---|---|
| Recognise any lineage in an election | Seed 5 |
| Count a follower that may have forgotten | Seed 8, once there was a plot for it; none of 600 before |
| Never count all voters as a quorum | Seed 5 |
| Vote below the floor | Seed 3 |
| Drop a log past the floor | `floors_test.cpp` |
| Drop a replica's term and vote | The replication simulation |
| Name a new lineage in one step; vote twice for one node; let no learner stand; ignore the floor's term | `clauses_test.cpp` |
| Count answers of any age | `Expiry` in the replication tests |
| Call an unrecognised replica healthy | `health_test.cpp` |
| Write by an old catalog | Seed 0 |
| Lengthen a retention without the clock | Seed 82 |

Seeds reach a clause whose story is a few faults long. The others need up to a dozen, in windows of milliseconds, so the model shows that each is needed, and a
scripted replica that the code has it. Two of them first seemed caught, by a seed that failed without them too: a catch means little until the same seeds pass unpatched.

With frames, the new links and the sharded mergers (6ab7489), all 33 were caught: 25 within 300 seeds, and the rest by their layers' tests. Committing on one
replica took 162 seeds, where it had taken one. The leader had learned to look for a quorum only once a follower is ahead, which all but undid the bug. A patch that
still applies may no longer bite, so run them after a change to the code that they touch.

At first, 1,000 seeds did not catch the unconfirmed read. A cut-off leader steps down about 200 ms after its successor
is elected, and a query on a node that is cut off altogether first waits for the catalog. The fault that was added for it
pauses a leader through the election, wakes it cut off from its followers alone, and queries every node at once.

## What it cannot show

A worker's job runs at one instant, so races between threads are out of its reach. Tables are small, so it says
nothing of time or memory at scale, and nothing in it runs short of memory. Its event time is minutes behind the
wall clock, so it does not notice a cluster clock that is a few seconds off. Retention deletes a component in only
about one seed in 25.

It has at most seven nodes, so the trees of gatherers and joiners stay shallow, and it runs `recover` only after its other faults.

**A check that had been loosened.** When partial cuts joined the mild faults, the 2 s bound on writes was switched off for the
rest of any seed that had one, which also excused later kills and pauses. It now holds throughout, for partial cuts too, and
adds up a record's tries. Partial cuts had also halved the share of the other three mild faults; mild seeds went from a fifth to a third
to give that back.

**Faults that were not what they seemed.** A job runs at one instant, so power lost on all nodes between two events found nothing
unsynced, and a kill never fell between a rename and its sync. An ambush for a flush fired when the flush had ended. Crashes now fall
inside writes to chosen files, and ambushes wait for the start.

On commit `985d9ba`, with that bound restored, seeds 8,000,000 to 8,099,999 all passed, in eight minutes on 32 cores.

With the harsher disk, the scrubber and the 2 s bound for partial cuts, seeds 30,000,000 to 30,100,099 first gave 18 failures. On commit
`8be4861` three were left, which are the next section's.

## The last three seeds of 0.2.0

| seed | cause | fix |
|---|---|---|
| 30048219, 30091209 | A replica moved away while its disk refused writes, so its tree could not be renamed into the trash. Strays were looked for in the log, which had forgotten the group, so the files stayed for good, damage and all | `partition/host/orphan_cleaner.h` goes by the directory, and tries again |
| 30077551 | A node restarted with a catalog that still had a dropped table, and so watched a peer that shared no group with it. That peer sent no heartbeats, was told five times a second that it was unheard, and each time failed all its calls to the node. Its writes had been crawling for 4 s before the fault that got the blame | A heartbeat is answered, and only a watched peer is called unheard. `peers_test.cpp` |

The third looked like a slow failover, since a node was cut off a second before. Logging each try of the router, and each giving up, showed
otherwise. Log lines draw no random numbers, so the seed still repeated with them.

## Moves, old machines and plots

0.2.0 passed 100,000 seeds and lost records in three directed cases on real processes: see [replication](replication.md). Half the seeds had
`--replace-after` at 4 s, so replicas did move, but each loss needs five or six faults in one order, and a catalog that keeps its majority through them.

- **Plots are coroutines** that hold nodes down, wait for a move, and let go. Each draws its victims, its waits and which steps to leave out. Half of
  them run with the other faults held off.
- **A plot moves one partition by a change to the catalog,** as the steward might in a larger cluster. Draining nodes moves the catalog too, onto the
  very nodes that then go down. On real processes the same story needs eight nodes.
- **The next bad disk waits for the real `status --wait`,** asked of any node. Before, the simulation looked into every replica, which no operator can.
- **A disk's copy may be of any age.** Before, it was taken anew whenever another disk's turn came, so it never predated a move.

On the old rule (commit 5a50587 with these faults), 200 of seeds 0 to 4,999 failed. By what each had met:

| | seeds | first ones |
|---|--:|---|
| A return to an old machine | about 80 | 182, 193, 252 |
| A move there and back, with a bad disk | about 105 | 26, 46, 131 |
| The same, with no bad disk at all | 14 | 1186, 1326, 1711 |
| Only growth, newcomers that were replaced, and a bad disk | 1 | 2958 |
| A write that took over 2 s | 2 | 1272, 1981 |

The last loss shows what the operator's commands find alone: one seed in 5,000, against one in 42 for the plot that moves a partition directly.
The new rule then passed 9,000 seeds without a loss or a wrong answer. What failed was time:

| how rare | bug | fix |
|---|---|---|
| 1 in 3,000 | A replica that had just been removed named the deposed leader. That one knew of none, so the router took the next replica after it, which was the first again | Replicas take turns whatever the hints say. `router_test.cpp` |
| 1 in 6,000 | A leader went mute just as it removed a voter, which then won the election. It took that one's requests for a stranger's, still heard everybody, and held a write until its sender gave up | A peer that says that it hears nothing counts as lost. `peers_test.cpp` |

Seeds 40,000,000 to 40,100,199 on commit 36f65e9, which had neither fix, lost nothing and gave no wrong answer. Ten writes were slow, five for each of
those two causes, and in 16 a full log outgrew its allowance.

Of 101,200 more from 50,000,000, on 1d98f14 with the sharded mergers, two failed, and one of 15,500 others. All were writes of 2.3 to 2.6 s, during a move:

| seed | cause | fix |
|---|---|---|
| 90671 (352d666) | A sender cut off from the leader needs a voter to carry its call. The catalog had just replaced that voter by a node that knew nothing yet | The router also asks replicas that are leaving |
| 50031349 | A client with an old placement asked a former replica, which always named the same new one, itself not yet a member | It names any of them |
| 50017277 | An isolated node could reach one that joined later, and became a leader through it. It knew no way to the catalog or the table's clock, and refused one write until the cut ended | It asks its Raft peers for the catalog too, and takes a detour to the leader. Making mild cuts cover nodes that join would have hidden it: that was tried first, and undone as a weaker test |

Seeds 100,000 to 101,499 and 110,000 to 116,999 then passed.

Of 100,280 from 60,000,000, on 0172105, two failed. In both a partition never worked again:

| seed | cause | fix |
|---|---|---|
| 60088832 | A leader that awaited a snapshot counted itself as a copy, which no follower may. It committed an entry with one follower and dropped it from its own log, and the follower lost its disk. No client had been answered | The leader is counted by the same rule |
| 60010175 | A replica ignored damage in entries that it had applied. Then a rebuild took its machine back before them | A snapshot that goes back forgets that. Only this seed tests it |

Of 100,280 from 70,000,000, with those two fixes, two failed again. None of these four runs lost an acknowledged record or gave a wrong answer, and none was clean.

| seed | cause | fix |
|---|---|---|
| 70002582 | A table was placed, and logged after the removal of one of its nodes. Planning moves then crashed the catalog's leader | The change is refused |
| 70074109 | A write took 2.3 s, against a bound of 2. A node went deaf just after it had become leader of the catalog and of a moving partition | As 80057358, below |

Of 98,580 from 80,000,000, on a8bf7a8, two failed:

| seed | cause | fix |
|---|---|---|
| 80057358 | A write took 2.01 s. The new leader was at work after 1 s, but the client's placement was old, and the former replica that it asked drew the same useless name six times running | A redirect carries the holders and the table's version, so the client takes turns among the right nodes. Asking the catalog would have cost every client the whole state in each failover |
| 80060290 | A partition and its clock elected nobody. A leader whose copy of the catalog was old had undone a finished move. The voter that it took back was then wiped, and opened no replica, since the catalog had let it go | [A new leader confirms the catalog before it moves anything](replication.md#moves-that-go-wrong) |

The second took a wipe and a reboot to show, five seconds after the harm was done. A check of the cause itself, that every voter is known to the catalog, fails that
seed at once. The bug is rare all the same: planted, it passes 8,000 seeds, and only `floors_test.cpp` catches it.

Of 100,000 from 90,000,000, with those mended, two failed:

| seed | cause | fix |
|---|---|---|
| 90007804 | A write took 2.2 s. A node that had gone deaf answered a call which the sender had given up, and that passed for a fresh answer | Such an answer counts as old |
| 90070036 | A restatement spun without end: its leader lacked the newest catalog and refused the rows, and it offered them again at once | It pauses. On a real node it would have taken a core until the catalog came |

Of 80,000 from 91,000,000, 48 failed [a check that was wrong](retention-and-loss.md#a-longer-retention). Of 100,000 from 92,000,000, on 4e7c3df, five failed:

| seed | cause | fix |
|---|---|---|
| 92013596 and two more | A disk failed to read a roll-up's saved window, and the subscriber got that error | It is asked again, as for panes. Only the simulation tests it |
| 92044971 | A partition never worked again. Both followers awaited a snapshot. The leader had restarted with a checkpoint ahead of its commit index, so it could not flush until it committed, nor commit until they had the snapshot | A leader commits what its machine has once seen. No follower may: its log can hold other entries there. Only this seed tests it, and a group that has ever accepted a loss can still stall so |
| 92037558 | An old disk came back with a log that was over the limit, as it had rightly been when it was copied | The check starts from that size, if the node has had a log as large |

Of 100,000 from 93,000,000, on a92912d, one failed: 93045562, like 92037558. The check forgot the largest size at each start, so the change above had done nothing: 92037558 had passed only because the other fixes changed its run.
Both now pass on their own commits with nothing changed but the check. A first guess, that the size was reported too late, was wrong.

Of 100,000 from 95,000,000, on 5fd5bf5, two failed with the same words, "saved under a longer retention, and is gone", which had so far meant a false alarm.

| seed | cause | fix |
|---|---|---|
| 95039488 | A false alarm. A leader's time stepped back and forth between two looks at it | The check looks after every event |
| 95023114 | **An acknowledged record was lost,** and retention had no part in it. A node's sync failed, and it restarted without a witness, as in a new container. That was taken for a reboot, so the frame that lay only in the page cache was not written again. A loss of power made it a hole, just when the leader's disk was an old one | The last frame is written again unless the witness names it |

Then 100,000 from 96,000,000 passed, on c182b02. Every earlier run of that size on this release had found something, so the next may well find another.

**A check that was replaced.** A full log was allowed 256 KiB more, which is 64 writes, for the catalog, votes and writes under way. Tracing each write
of those 16 showed entries of the catalog, memberships, votes and restarts of a log at its leader's base, for 5 to 32 s of jammed tables. A full log must
take the first three, and drains and added columns had made them common. So beyond 32 such changes it is now allowed a page for each. That alone was
weaker: the changes are counted over the whole cluster, so other groups' elections made room in which records could hide. The writes that hold a table's
commands are therefore counted too, and still get only the 256 KiB.

The restarts were a real bug: a full follower wrote a page whenever its leader gave up a segment, for as long as it stayed full. It now declines all but
the first in a term, and the check allows nothing for them.

## What a seed costs

Forty seeds took 0.1 to 5 CPU-seconds each, 1.3 on average. The profile is flat: the C library's allocator had 14%, the event heap 6%, comparing addresses 4%, and no function of the product 1%.
Each variant ran the same twelve seeds with the same output, three times, all at once on one core of a busy machine.

| variant | CPU-seconds | kept |
|---|---|---|
| As it was | 25.5, 26.1, 20.4 | |
| With jemalloc, which the program uses too | 22.7, 23.4, 18.8 | Yes |
| And [a cheaper event queue](patches/simulated-event-queue.patch) | 22.2, 22.8, 18.4 | No: 2% for 60 lines |

More would take fewer simulated seconds or fewer looks by the checks, and so check less.

## New seeds before 0.5.0

About 36,000 seeds from 1,000,000 ran on five successive commits, and eight failed. Each passed with its fix on code that still failed without it. None has a test of its own.

| seed | cause | fix |
|---|---|---|
| 1003222, 1005619, 1005706 | A false alarm: the check expected open windows past a table's last record | It takes no time for sealed before a seal |
| 1003503 | A good cursor was refused by a reading from before the clock came back | Only a fresh reading refuses one |
| 1012306 | A crash. A dimension's trees failed to open, and left an empty entry | It is entered once it is open |
| 1012013 | A webhook kept lost rows. One wrong clock had put its numbers hours ahead, so an accepted loss made them repeat | They go by the cluster's time |
| 1012027 | `recover` had to be run again. The survivor with the best log lacked a snapshot, won the rescue's one election, and resigned | The command repeats the same rescue once. Leaving given-up nodes out of later elections would touch a safety rule |
| 1010455 | A change of a view on two other views missed its minute on slow links. The subscription rested 7.5 s after a round of 26 s | [Mended after the release](bugs/late-5-pauses-between-rounds.md) |

So did one for [backup-2](bugs/backup-2-restore-outlasts-its-node.md), which 0.5.1 has.

Of the 44 planted bugs that touch no header, seeds 0 to 99 caught 34, and the tests of `consensus` the other ten.
