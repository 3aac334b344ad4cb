# After an accepted loss, a node that came back empty could stop as if it held lost records

- **Found by** the simulation, once it ran `recover`: in 7 of 1,100 losses. It was not tried on real processes.
- **How it showed.** A wiped node rejoined, and said of a clock, a shard or the catalog that "it holds saved records that its leader lacks". The group stayed one replica short until `recover` was run again.
- **Cause.** The leader restarted the node's log at a base from before the loss, cut its own log, and restarted it again at one from after. A replica with commands from before a
  loss that it was no voter of takes itself for given up, and the first base stood for such commands.
- **Fix.** Commands count only beyond where the log has agreed with a leader since the loss. That is known in memory, so a node that restarts between the two steps still stops, and loses nothing.
- **Cost.** None.
- **Test.** Clauses.WhatALeaderSentAfterALossIsNotTakenForWhatWasGivenUp, which failed without the fix.
