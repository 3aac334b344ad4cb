# Finals stopped while one node was cut from one set of replicas

- **Found by** a model tester who recorded clients under faults.
- **How it showed.** A merger or leader that had lost its links to all three replicas of another group kept its role, and no final came.
- **Cause.** A detour was taken only through a replica of the group that was called.
- **Fix.** When all of a group is suspected, the router asks a node of another partition whether it reaches them (`consensus::Reaches`), and calls through it
  if so. Taking the detour unasked was rejected: a dead node would then count as reachable for other groups too. The test of a node that has not heard of the
  end of a restatement relied on the bug to keep that node ignorant, and passed with its guard removed. It now cuts the node from all but its shard and pauses
  the merger sooner, and fails without the guard again.
  A second reader found that form weaker (6 of 10 seeds caught the missing guard). The test now keeps its 4 s, and cuts the merger from the clock once it has heard;
  10 of 10 seeds catch it.
- **Cost.** While a whole group is down, each node that wants it makes up to 15 small calls a second.
- **Test.** `Faults.FinalsGetAroundACutBetweenOneNodeAndAllReplicasOfAGroup`.
