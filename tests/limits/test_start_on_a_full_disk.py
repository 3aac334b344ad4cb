"""A node whose disk has no room at all."""

from harness.cluster import Cluster, eventually
from harness.meters import Meters, reading
from harness.small_disks import await_reserve


def test_a_node_starts_and_answers_on_a_disk_without_any_room(cluster: Cluster) -> None:
    meters = Meters(node := cluster[0], view=False, partitions=1)
    meters.save(reading(1, 1))
    await_reserve(node.data)
    node.kill()
    node.environment["LD_PRELOAD"] = str(cluster.compile_library("full_disk.c"))
    node.start()
    eventually(lambda: meters.count() == 1)
