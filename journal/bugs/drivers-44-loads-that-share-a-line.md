# Loads that shared a full line were taken for silent

**Found by** a model tester of the clients and connectors.

**How it showed.** Twelve `millrace feed`s shared 2 Mbit/s with packet loss. `idle_advance` or a short `feed_timeout` passed some while their rows were arriving.

**Cause.** Only bytes on the connection that had brought a report counted as life. Loss reset connections, and reports to other nodes waited behind rows.

**Fix.** That of losses-6: reports have a connection of their own.

**Cost.** As there.

**Test.** Those of losses-6. In three rounds of the tester's case, which needs a shaped network, no load was passed.
