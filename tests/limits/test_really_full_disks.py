"""Another program fills every node's file system to the last block."""

from collections.abc import Callable, Iterator

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, at, reading
from harness.postgres import ask
from harness.small_disks import SmallDisk, await_reserve, small_disks

Small = tuple[Cluster, list[SmallDisk]]

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("small disks")]   # Each takes 1.3 GB of memory.


@pytest.fixture
def small(make_cluster: Callable[..., Cluster]) -> Iterator[Small]:
    with small_disks(cluster := make_cluster()) as disks:
        for disk in disks:
            await_reserve(disk.data)
        yield cluster, disks


def succeed(cluster: Cluster, statement: str) -> list[tuple[str, ...]]:
    """Waits out the elections that full disks and restarts bring."""
    with cluster[0].connect() as session:
        return eventually(lambda: [answer] if not (answer := ask(session, statement)).error else [])[0].rows


def test_nodes_start_and_a_drop_has_its_row_across_crashes(small: Small) -> None:
    cluster, disks = small
    kept, dropped = (Meters(cluster[0], view=False, partitions=1) for _ in range(2))
    kept.save(reading(1, 1))
    for statement in f"DROP TABLE IF EXISTS {dropped.table}", "SELECT 1":
        for node, disk in zip(cluster.nodes, disks):
            node.kill()
            disk.fill()
        for node in cluster.nodes:
            node.start()
        succeed(cluster, statement)
    assert succeed(cluster, "SELECT 1 FROM millrace.audit_log WHERE action = 'DROP TABLE' AND outcome = 'ok'")
    assert len(succeed(cluster, f"TABLE {kept.table}")) == 1

    for disk in disks:
        disk.empty()
    for disk in disks:
        await_reserve(disk.data)
    kept.save(reading(2, 1))


def test_windows_are_saved_and_records_then_expire(small: Small) -> None:
    cluster, disks = small
    meters = Meters(cluster[0], ", retention = '1 day'", partitions=1)
    cluster[0].sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = '1 year')")
    meters.save(*(reading(meter, 1) for meter in range(1000)))
    for disk in disks:
        disk.fill()
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes))
    succeed(cluster, f"CALL seal('{meters.table}', '{at(3000)}')")
    succeed(cluster, f"ALTER TABLE {meters.table} SET (retention = '10 minutes')")
    eventually(lambda: not succeed(cluster, f"SELECT 1 FROM {meters.table} LIMIT 1"), 120)
    assert len(succeed(cluster, f"TABLE {meters.view}")) == 1000
