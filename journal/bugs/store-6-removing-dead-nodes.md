# Removing two dead nodes stopped all moves

- **Found by** a model tester of the storage.
- **How it showed.** After `drain --remove` of both, partitions stayed short of replicas for good.
- **Cause.** Moves that needed the other dead node could not finish, and held the two transfer slots. They were left out of the count only for a node marked lost,
  which a draining one never is.
- **Fix.** Moves are planned as if a draining node that is silent were lost.
- **Cost.** None.
- **Test.** MovesTest.TwoDeadNodesCanBeDrained.
