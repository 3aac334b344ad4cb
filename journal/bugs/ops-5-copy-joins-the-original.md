# A copied directory joined the original cluster

- **Found by** a model tester of the operator's tools.
- **How it showed.** A copy of `millrace up`'s directory was tried on other ports and deleted. The original had moved replicas there, and lost a third of its
  partitions.
- **Cause.** A directory did not record its node's name. Under a new one it dialled the nodes in its catalog and added itself.
- **Fix.** The file `identity` has the cluster and the name. Under a name that its catalog lacks, a node starts only if a `--join` address belongs to its cluster. It
  asks before it takes a tag itself, so copies cannot vouch for each other. The file also keeps a node that has lost its catalog out of other clusters.
- **Cost.** Moving a node to another address needs `--join` and one running node.
- **Test.** test_a_directory_under_another_name_joins_only_what_join_names, and test_a_node_without_its_catalog_takes_its_replicas_to_no_other_cluster.
