"""The cluster that is made of given-up nodes leaves the real one's destinations alone."""

from harness.cluster import Cluster, eventually, millrace
from harness.published import Alarms, Destinations


def test_a_rescue_cluster_publishes_nothing(cluster: Cluster, destinations: Destinations) -> None:
    *given_up, survivor = cluster.nodes
    alarms = Alarms(survivor)
    destinations.publish(alarms)
    alarms.close_window(10, {1: 10, 2: 10})
    destinations.await_rows(eventually(alarms.rows))
    cluster.await_health()
    for node in given_up:
        node.kill()
    assert "Publication" not in cluster.recover().stdout
    for node in given_up:
        node.start()
    for node in given_up:
        eventually(node.has_stopped)

    rescue = millrace("recover", "--cluster", ",".join(node.address for node in given_up), "--accept-loss",
                      "--give-up", survivor.address)
    assert given_up[0].sql("SELECT state FROM millrace.publications") == [("disabled",)] * 2
    assert f"Publication {alarms.table} is disabled" in rescue.stdout
    assert alarms.status("state") != "disabled"
