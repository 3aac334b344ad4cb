# The simulation did not expect a tiny node to disconnect a stalled subscriber

- **Found by** the simulation, in seed 1222 on `441bd96e`. The check was wrong.
- **How it showed.** "A subscription failed: the subscriber stopped reading while the node was short of memory."
- **Cause.** The subscriber did not read for 14.5 s, on a node of 8 MiB. After 6.3 s the node's unread messages took 1,049,287 bytes, over their eighth of its memory, so it was disconnected as [the limits](../../docs/reference/views.md#limits) say. The check allowed that only in the seeds that lower that share to nothing.
- **Fix.** It also allows it on a node of 8 MiB, if the subscriber has not read for the 2 s that the manual gives. It must still resume and miss nothing. On a larger node, or after a shorter stall, it still fails the run.
- **Test.** That seed takes the same steps up to the disconnection, and passes.
