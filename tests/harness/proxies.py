"""A cluster whose links can be cut."""

from collections.abc import Iterator
from contextlib import closing, contextmanager

from faults.network import Network
from harness.cluster import Cluster, Port


@contextmanager
def behind_proxies(cluster: Cluster) -> Iterator[Network]:
    fronts = [Port() for _ in cluster.nodes]
    backs = [int(node.address.split(":")[1]) for node in cluster.nodes]
    for node, front in zip(cluster.nodes, fronts):
        node.address = str(front)
        node.arguments += ["--advertise", node.address]
        node.arguments[node.arguments.index("--join") + 1] = ",".join(map(str, fronts))

    def pids() -> dict[int, int]:
        return {number: node.process.pid for number, node in enumerate(cluster.nodes) if node.process}

    with closing(Network([front.number for front in fronts], backs, pids)) as network:
        yield network
