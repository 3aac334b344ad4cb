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
| Have partitions tell the clock of senders that it has not heard | It would cover clients too. It needs new fields in every write and in the nodes' reports, and was not built |

**Invariant: a write goes on unannounced only after its sender and three nodes of the table have failed to get an answer from the clock.** The write waits for that outcome, and no longer for a timer. A sender also forgets that the clock was down once it has stopped trying.

**Limits.** A write that is cut off together with all the nodes that it asks is one that has not arrived, as far as the clock can know. It is passed, and restates its window. Each attempt asks other nodes. A node of 0.5.1 passes on no report, so until the others are upgraded a sender is as on that release.

The tests are `AClockOnOtherNodes` in `src/feed/tests/client_test.cpp`.

The first fix shared its answer through a `Future`, which has one waiter, so a second write left the first waiting for good. The simulation found that, and `NorDoSeveralAtOnce` tests it.

In a build that still had the hanging writes, seed 219 left the watermark held by a write for a minute after its faults. A hung request of a named feed renews its hold, which would explain that.
The seed has shifted since, so this is not proven. None of 3,600 seeds showed it after the fix.
