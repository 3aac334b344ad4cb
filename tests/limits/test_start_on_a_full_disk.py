"""A node whose disk has no room at all."""

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, reading


@known_issue("start-1: a node does not start unless it can write its log")
def test_a_node_starts_and_answers_on_a_disk_without_any_room(cluster: Cluster) -> None:
    meters = Meters(node := cluster[0], view=False, partitions=1)
    meters.save(reading(1, 1))
    node.kill()
    node.environment["LD_PRELOAD"] = str(cluster.compile_library("full_disk.c"))
    try:
        node.start()
    except AssertionError:
        node.kill()
        assert "No space left on device" in node.log.read_text()
        with where_it_shows():
            raise
    eventually(lambda: meters.count() == 1)
