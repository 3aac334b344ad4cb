# With the catalog down, logins stalled writes for seconds

- **Found by** a model tester, as a lead.
- **How it showed.** HTTP writes waited up to 3.3 s. In a simulation of six nodes, half of the logins took 1 to 2 s, and one of 18 was refused.
- **Cause.** Without the catalog, any one partition confirms a node's rights for 2 s. It was drawn at random, one at a time, and half of them were on the catalog's dead nodes.
- **Fix.** It is drawn from those of whose replicas the node suspects no majority, if there are any.
- **Cost.** None.
- **Test.** RightsWithoutCatalog.ALoginDoesNotWaitForPartitionsThatAreKnownToBeDown, which failed without the fix.
