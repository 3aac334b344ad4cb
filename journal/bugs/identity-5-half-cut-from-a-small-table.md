# A node that was half cut off found no way to a table on one set

- **Found by** a model tester of failing nodes.
- **How it showed.** A node that had lost its links to the three replicas of a table got no rows or finals of it, though its neighbours reached them.
- **Cause.** A go-between was sought only among the same table's other nodes.
- **Fix.** If the table has none, the router asks one of the next six nodes of the cluster.
- **Cost.** Up to six more links while such a table is down.
- **Test.** HalfCut.ATableOnOneSetOfReplicasIsReadByADetour, which failed without the fix.
