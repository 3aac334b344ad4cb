"""A node whose disk has no room at all."""

import shutil

import pytest

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, reading
from harness.postgres import ask
from harness.small_disks import await_reserve


def test_a_node_starts_and_answers_on_a_disk_without_any_room(cluster: Cluster) -> None:
    meters = Meters(node := cluster[0], view=False, partitions=1)
    meters.save(reading(1, 1))
    await_reserve(node.data)
    node.kill()
    node.environment["LD_PRELOAD"] = str(cluster.compile_library("full_disk.c"))
    node.start()
    eventually(lambda: meters.count() == 1)


def test_so_does_one_whose_file_system_allocates_only_what_is_written(cluster: Cluster) -> None:
    meters = Meters(node := cluster[0], view=False, partitions=1)
    meters.save(reading(1, 1))
    node.kill()
    shutil.rmtree(node.data / "reserve")
    node.environment["LD_PRELOAD"] = str(cluster.compile_library("no_fallocate.c"))
    node.start()
    await_reserve(node.data)
    node.kill()
    node.environment["LD_PRELOAD"] += f" {cluster.compile_library('full_disk.c')}"
    for _ in range(2):  # The second reads the log that the first began in a file of the reserve.
        node.start()
        eventually(lambda: meters.count() == 1)
        node.kill()


@pytest.mark.slow
@known_issue("reserve-1: a program that takes each block as it is freed keeps a roll-up from saving")
def test_records_expire_though_every_freed_block_is_taken(cluster: Cluster) -> None:
    meters = Meters(cluster[0], ", retention = '1 day'", partitions=1)
    cluster[0].sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = '1 year')")
    meters.save(reading(1, 1))
    library = cluster.compile_library("full_disk.c")
    for node in cluster.nodes:
        await_reserve(node.data)
        node.environment["LD_PRELOAD"] = str(library)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    eventually(lambda: meters.count() == 1)

    with cluster[0].connect() as session:
        def have_expired() -> bool:
            ask(session, f"CALL seal('{meters.table}', '{at(3000)}')")
            ask(session, f"ALTER TABLE {meters.table} SET (retention = '10 minutes')")
            return ask(session, f"SELECT count(*) FROM {meters.table}").rows == [("0",)]

        with where_it_shows():
            eventually(have_expired, 20)
