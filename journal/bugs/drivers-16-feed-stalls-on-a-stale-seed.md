# A feed stalled while the first node of `--cluster` was cut off

- **Found by** a model tester of the clients.
- **How it showed.** After `ADD COLUMN` the feed saved nothing until the cut healed, and a new table did not exist for it.
- **Cause.** It always fetched the catalog from the first address that answered, and a node that is cut off answers from its old copy.
- **Fix.** Each refresh starts at another node, and an older copy is ignored. Before a command says that a table or view does not exist, it asks the catalog's own
  nodes.
- **Cost.** Three more calls for a name that is wrong.
- **Test.** CatalogTest.AClientIsNotHeldToTheCatalogOfASeedThatIsCutOff.
