# On a line with a deep queue, a load sent its rows again and again

**Found by** a model tester of the fixes.

**How it showed.** At 1 Mbit/s, behind a modem that queues 2 s of packets, a load of 40 s had not ended after 85. With a queue of 1 s it took 85 s, and 60% of its rows were duplicates.

**Cause, by the code.** The load's own bytes made a round trip last over a second, so the client took nodes for silent, as in drivers-48.

**Fix.** That of drivers-48. The same load takes 40 s with a queue of 1 s, 51 to 57 s with 2 s, and 63 s with 4 s. From 2 s on, connections are still reset a few times, and up to a third or so of the rows are sent twice.

**Cost.** As there.

**Test.** Those of drivers-48 and drivers-52. The tester's case needs a shaped network.
