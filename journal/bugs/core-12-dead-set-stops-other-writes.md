# From 33 nodes, losing one set refused writes to sound partitions

- **Found by** a model tester of the core.
- **How it showed.** With three of 36 nodes down, small writes to the other partitions of their branch got 503. Large ones, which go direct, were saved.
- **Cause.** A branch's relay was sought only among the three replicas of one partition. So were its gatherers, and its head, without which the branch's nodes stopped hearing the table's clock.
- **Fix.** While all three are out of reach, a partition that is wanted names the agent instead, and a node without a head follows the clock itself. An agent in
  another branch was rejected: its own senders would wait with the rows for dead partitions. A joiner has no stand-in, since no window is final while a partition is down.
- **Cost.** A few more links meanwhile. Three silent nodes take a sender 3 s to rule out.
- **Test.** ScaleTest.AmongDozensOfNodesTheLossOfASetStopsNoOtherWritesOrReadingsOfTheClock, which failed without the fix. It replaces a test of the same steps on 36 processes, which passed too but took 55 s.
