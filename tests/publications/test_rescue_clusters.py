"""The cluster that is made of given-up nodes leaves the real one's destinations alone."""

from collections.abc import Callable

import pytest

from harness.cluster import PROGRAM, Cluster, eventually, millrace
from harness.erasure import previous_release
from harness.published import Alarms, Destinations


@pytest.mark.parametrize("is_finalized", [True, False])
def test_a_rescue_cluster_publishes_nothing(make_cluster: Callable[..., Cluster], destinations: Destinations,
                                            is_finalized: bool) -> None:
    cluster = make_cluster()
    if is_finalized:
        cluster.form()
    else:
        for node in previous_release(cluster).nodes:
            node.program = PROGRAM
        cluster.restart()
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
