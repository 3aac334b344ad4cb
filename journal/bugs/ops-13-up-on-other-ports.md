# `up` on other ports said that the cluster was up

- **Found by** a model tester of the operator's tools.
- **How it showed.** With another `--base-port`, which `up` itself advised, every query gave 57P03.
- **Cause.** The nodes had new names, and so none of their groups' votes.
- **Fix.** `up` reads the first node's name, and refuses other ports with the right one in its message. In a directory of 0.3.0, which has no name yet, the nodes
  refuse as in ops-5.
- **Cost.** None.
- **Test.** test_up_refuses_other_ports_than_its_cluster_has.
