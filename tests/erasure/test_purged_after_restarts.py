"""A node purges its files again after each start, without a VACUUM to have the others do so."""

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, record


def test_an_erasure_is_purged_again_though_windows_were_restated_since(cluster: Cluster) -> None:
    customers = Customers(cluster[0])
    customers.send([record(1, 0), record(2, 0)])
    customers.sql("""CREATE MATERIALIZED VIEW sliding AS SELECT window_end, meter, count(*)
                     FROM HOP($t, ts, '1 minute', '10 minutes') GROUP BY 1, 2""")
    customers.seal(240)
    customers.erase(1)
    customers.sql("VACUUM $t")
    customers.erase(3)  # It waits for a restatement, which any late record would bring too.
    for node in cluster.nodes[1:]:  # At least one of them does not merge the view.
        node.restart()
        cluster.await_health()
        eventually(lambda: customers.states() == [("purged", None), ("hidden", None)], 30)
