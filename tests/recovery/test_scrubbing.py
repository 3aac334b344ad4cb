"""Damage that nothing reads is found and repaired, so that it can strike one node after another."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import StrictMeters, at

METERS = 20_000


def flip_first_bit(path: Path) -> None:
    """Unless the node has just let go of the file."""
    with suppress(FileNotFoundError), path.open("r+b") as file:
        first = file.read(1)
        file.seek(0)
        file.write(bytes(byte ^ 1 for byte in first))


def components(node: Node) -> list[Path]:
    return list(node.data.glob("tables/*/0/*.component"))


@pytest.mark.slow
def test_each_node_in_turn_repairs_its_files(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--scrub-every", 2])
    cluster.form()
    meters = StrictMeters(cluster[0], partitions=1)
    body = "meter,ts,kw\n" + "".join(f"{meter},{at(1)},{meter}\n" for meter in range(METERS))
    assert meters.post(body, "text/csv", feed="north", progress=at(60)).status == 200
    eventually(lambda: all(components(node) for node in cluster.nodes))

    for node in cluster.nodes:
        def damage_a_component() -> bool:
            """Again if a merge took the file away before its turn came."""
            found = node.metric("millrace_lsm_scrub_findings_total")
            path = components(node)[0]
            flip_first_bit(path)
            eventually(lambda: not path.exists())
            return node.metric("millrace_lsm_scrub_findings_total") > found

        eventually(damage_a_component)
        cluster.await_health()

        segment = max(path for path in (node.data / "log").iterdir() if not path.suffix)
        flip_first_bit(segment)
        eventually(lambda: not segment.exists())

    cluster.restart()
    assert not any(node.metric("millrace_log_damaged_total") for node in cluster.nodes)
    for down, up in zip(cluster.nodes, cluster.nodes[1:] + cluster.nodes):
        down.kill()
        assert up.sql(f"SELECT count(*), sum(kw) FROM {meters.table}") == [(METERS, sum(range(METERS)))]
        down.start()
        cluster.await_health()


def test_a_disk_that_lacks_files_is_healthy_only_once_it_has_them_again(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--scrub-every", 2])   # So that records soon leave the log for files.
    cluster.form()
    meters = StrictMeters(cluster[0], view=False, partitions=1)
    body = "meter,ts,kw\n" + "".join(f"{meter},{at(-86400 * (meter % 3))},1\n" for meter in range(METERS))
    assert meters.post(body, "text/csv", feed="north", progress=at(60)).status == 200
    cluster.await_health()
    for node in cluster.nodes:
        node.await_log_release()
    for node in cluster.nodes:
        node.kill()
        node.set_option("--scrub-every", 86400)
    for path in components(cluster[2]):
        path.unlink()

    cluster.restart()
    assert components(cluster[2])
    for node in cluster.nodes[:2]:
        node.wipe()
    cluster.recover()
    assert cluster[2].sql(f"SELECT count(*) FROM {meters.table}") == [(METERS,)]
