# On a line that stalls now and then, a load sent the same batches for ever

**Found by** a model tester of the clients and connectors.

**How it showed.** At 1.5 Mbit/s, with all packets lost for 2 s in every 12, `millrace feed` saved 40% of its file and then nothing, with the line full.

**Cause.** After a second of silence a client failed its calls, but their requests stayed in the link's queue. The next tries waited behind those, until the next stall failed them too.

**Fix.** A client with over 64 KiB on its way to a node sits out 5 s of silence, unless another replica says that the node is lost. When it does give up, it breaks the link, which drops what waits.

**Cost.** A loaded client that is cut off from a node which the others still hear takes up to 5 s to turn from it, in place of 1 s.

**Test.** `NetworkTest.AClientThatGivesUpOnANodeDropsWhatWaitsForIt`. The tester's case needs a shaped network.
