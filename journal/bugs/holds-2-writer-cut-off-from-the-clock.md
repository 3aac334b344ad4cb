# holds-2: a writer that cannot reach the clock is passed unnamed

**Fixed for nodes, and open for clients.** A write waits 1.5 s for its table's clock and then goes on, since a clock that is down moves nothing. But the clock may be up, and only out of this sender's reach. It then passes a write that it has never heard of, and the final is short and names nobody. The window is restated afterwards.

A node finds a detour, but that takes a second of silence, 400 ms more, and a question to another node. In the simulator, with the clock on three other nodes, the write won that race in every round.

| option | verdict |
|---|---|
| Wait for the clock without limit | It stops writes whose partitions have their majority |
| Always wait longer | Every loss of the clock's majority would cost that |
| **Ask other nodes whether they reach the clock, and wait for a detour only then** | Chosen. The question takes 250 ms at most, once for each silence. The wait ends after 6 s |
| Have partitions tell the clock of senders that it has not heard | It would cover clients too. It needs new fields in every write and in the nodes' reports, and was not built |

**What is left.** A program that uses the library gets no detours and may not ask that question. So its unnamed write can be passed unnamed while it reaches the write's partitions and not the clock's leader. So can a node's that finds no detour in 6 s. A named feed is safe, since the clock waits for its progress.

The tests are `AClockOnOtherNodes` in `src/feed/tests/client_test.cpp`.

The first fix shared its answer through a `Future`, which has one waiter, so a second write left the first waiting for good. The simulation found that, and `NorDoSeveralAtOnce` tests it.

In a build that still had the hanging writes, seed 219 left the watermark held by a write for a minute after its faults. A hung request of a named feed renews its hold, which would explain that.
The seed has shifted since, so this is not proven. None of 3,600 seeds showed it after the fix.
