# On a slow line, watch fetched one final for ever

- **Found by** a model tester of the clients and connectors.
- **How it showed.** At 8 Mbit/s a window of 100,000 groups was never printed, and at 1 Mbit/s the node was called silent.
- **Cause.** The call's 10 s included the transfer, and only a whole message counted as hearing from a node.
- **Fix.** See bugs/drivers-21-feed-on-a-slow-line.md. Also, a node no longer lets the subscription lapse after 30 s while its last reply is still going out,
  or a paged window would start again for ever. That part was found by reading, and no test shows it.
- **Cost.** See there.
- **Test.** The same, whose reply is as slow as its request. The tester's script passes at both speeds.
