"""An edit that cannot be saved ends as soon as any other write."""

from collections.abc import Callable

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, reading
from harness.postgres import ask
from harness.shims import form_with_shims, set_shims


@pytest.mark.slow
def test_an_update_is_refused_while_two_disks_are_full(make_cluster: Callable[..., Cluster]) -> None:
    """How soon that is, feed/tests/client_test.cpp checks by the simulation's clock."""
    form_with_shims(cluster := make_cluster())
    meters = Meters(cluster[0], view=False, partitions=6)
    meters.save(*(reading(meter, 0) for meter in range(200)))
    set_shims(cluster.nodes[1:], "free_bytes", 100 << 20)
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes[1:]))
    with meters.node.connect() as session:
        assert ask(session, f"UPDATE {meters.table} SET kw = 2").error == "57P03"
    set_shims(cluster.nodes, "free_bytes", 20 << 30)
    meters.save(reading(200, 0))
    assert cluster[0].sql(f"SELECT DISTINCT kw FROM {meters.table}") == [(1,)]
