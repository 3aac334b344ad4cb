"""`millrace watch` outlives the nodes that it first knew."""

import subprocess

import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.meters import Meters, at, reading


@pytest.mark.slow
def test_watch_goes_on_after_every_node_is_replaced(cluster: Cluster) -> None:
    meters, old = Meters(cluster[0], partitions=1), list(cluster.nodes)
    meters.save(reading(1, 1), progress=at(10))
    arguments = ["--cluster", cluster.addresses, meters.view, "--emit", "final", "--finals", "2", "--json"]
    with subprocess.Popen([PROGRAM, "watch", *arguments], stdout=subprocess.PIPE, text=True) as watch:
        try:
            assert watch.stdout and any(at(10) in line and '"rows"' in line for line in watch.stdout)
            meters.node = [cluster.add_node() for _ in old][0]
            eventually(lambda: old[0].sql("SELECT count(*) FROM millrace.nodes") == [(6,)])
            for node in old:
                cluster.run("drain", "--remove", node.address)
                node.kill()
            meters.save(reading(1, 11), progress=at(20))
            assert watch.wait(30) == 0
        finally:
            watch.kill()
