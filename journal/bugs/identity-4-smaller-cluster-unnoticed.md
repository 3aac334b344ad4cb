# A feed waited for ever if the new cluster was half the size

- **Found by** a model tester of the fixes for identity.
- **How it showed.** Six nodes were replaced by three at their addresses, and `feed` and `watch` never stopped.
- **Cause.** They stopped only if most of the old addresses, silent ones included, answered for another cluster.
- **Fix.** Three are enough, as that is a whole cluster, provided that none answers for the old one.
- **Cost.** None.
- **Test.** test_a_feed_stops_when_another_cluster_is_formed_at_its_addresses.
