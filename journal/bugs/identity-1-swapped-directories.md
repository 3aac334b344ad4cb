# Nodes that started with each other's directories destroyed records

- **Found by** a model tester of the fixes for identity.
- **How it showed.** Two sets of three nodes came back with each other's volumes. A count gave a third of the records, and the rest were gone once the volumes were
  swapped back.
- **Cause.** The check of a directory's name let it run under any name that its catalog had, so each set found its groups empty and founded them anew.
- **Fix.** A directory that has recorded one name is refused under that of another node of its cluster. One that 0.3.0 wrote records its name at its first start.
- **Cost.** A directory cannot be moved to a name that its catalog still lists.
- **Test.** test_a_node_refuses_the_directory_of_another.
