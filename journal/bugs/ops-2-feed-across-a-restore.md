# After a restore, a running feed wrote into another table

- **Found by** a model tester of the operator's tools.
- **How it showed.** The nodes were wiped, formed anew and restored while a feed waited on a pipe. It reported 2,000 saved, and 1,000 were in the table that now had
  its table's id.
- **Cause.** As for ops-1: a client never compared clusters.
- **Fix.** A client that finds another cluster at most of its addresses stops with 08004. It does not look its table up again by name, because what it had been told
  was saved may not be in the backup. A node that was still empty when a request came refuses it once it has a cluster.
- **Cost.** Feeds, `watch` and programs on the library must be started again after a restore.
- **Test.** test_a_feed_stops_when_another_cluster_is_formed_at_its_addresses, and the same for watch.
