"""After `millrace recover` has lost the catalog's last changes, nodes that still have them come back."""

from collections.abc import Callable
from typing import Any

import pytest

from cluster import Cluster, Node, eventually
from meters import Meters, reading


def tables(node: Node) -> list[tuple[Any, ...]]:
    return node.sql("SELECT table_name FROM millrace.tables ORDER BY 1")


def carry_on_without_two(cluster: Cluster) -> None:
    """Node 2 is down, and becomes the survivor. Node 1 comes back empty, and node 0 keeps its disk."""
    cluster[0].kill()
    cluster[1].wipe()
    cluster[2].start()
    cluster.run("recover", "--accept-loss")
    cluster[2].sql("CREATE TABLE resumed (n int); COMMIT; DROP TABLE resumed")
    version = cluster[2].metric("millrace_catalog_version")
    cluster[1].start()
    # A new table needs the catalog to know the new disk.
    eventually(lambda: cluster[2].metric("millrace_catalog_version") > version)


def take_back(cluster: Cluster) -> None:
    def is_healthy() -> bool:
        cluster.run("recover", "--accept-loss", check=False)
        return cluster.run("status", "--wait", 5, check=False).returncode == 0

    eventually(is_healthy, 120)


def test_a_lost_table_is_not_taken_for_a_later_one(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, ["--scrub-every", 2])   # So that records soon leave the log for files.
    cluster.form()
    cluster.await_health()
    cluster[2].kill()
    older = Meters(cluster[0], view=False)
    older.save(*(reading(meter, 1) for meter in range(100)))
    manifest = eventually(lambda: list(cluster[0].data.glob("tables/*/*/manifest")), 20)[0]
    carry_on_without_two(cluster)
    newer = Meters(cluster[2], view=False)
    newer.save(*(reading(meter, 1) for meter in range(1000, 1200)))

    cluster[0].start()
    eventually(lambda: f"table {older.table} that the catalog has lost"
               in cluster.run("status", check=False).stdout, 20)
    cluster[0].restart()
    assert f"has lost: {older.table}" in cluster.run("recover", check=False).stdout
    assert manifest.exists()

    take_back(cluster)
    for node in cluster.nodes:
        assert tables(node) == [(newer.table,)]
        assert node.sql(f"SELECT count(*), min(meter) FROM {newer.table}") == [(200, 1000)]
    eventually(lambda: not manifest.exists())


def test_a_column_that_the_catalog_lost_is_added_again(cluster: Cluster) -> None:
    meters = Meters(cluster[0], view=False)
    meters.save(reading(1, 1))
    cluster.await_health()
    cluster[2].kill()
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN volts int")
    meters.save(reading(2, 1, volts=230))
    carry_on_without_two(cluster)

    cluster[0].start()
    take_back(cluster)
    meters.save(reading(3, 1, volts=110))
    for node in cluster.nodes:
        assert node.sql(f"SELECT meter, volts FROM {meters.table} ORDER BY 1") == [(1, None), (3, 110)]


@pytest.mark.parametrize("lost, kept", [("7 days", "7 days"), ("2 hours", "1 day")])
def test_a_retention_that_the_catalog_lost_is_set_again_if_it_is_longer(cluster: Cluster, lost: str,
                                                                        kept: str) -> None:
    meters = Meters(cluster[0], ", retention = '1 day'", view=False)
    cluster.await_health()
    cluster[2].kill()
    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '{lost}')")
    carry_on_without_two(cluster)

    cluster[0].start()
    take_back(cluster)
    eventually(lambda: cluster[2].sql(f"SELECT retention = '{kept}' FROM millrace.tables") == [(True,)], 20)
