"""Reboots and moves beside a replica that is full, slow or missing, and what a replica cannot know."""

import re
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, reading
from harness.shims import set_disk

PATIENCE = 10


@pytest.fixture
def shimmed(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster()
    for node in cluster.nodes:
        set_disk(node)
    cluster.form()
    return cluster


def create(cluster: Cluster) -> Meters:
    meters = Meters(cluster[0], view=False, partitions=1)
    meters.save(reading(0, 1))
    cluster.await_health()
    return meters


def fill(node: Node) -> None:
    set_disk(node, free_bytes=100 << 20)
    eventually(lambda: node.metric("millrace_log_full"))


def reboot(node: Node) -> None:
    node.kill()
    node.forget_witness()
    node.start()


def expect(what: str, check: Callable[[], bool], seconds: float = PATIENCE) -> None:
    try:
        eventually(check, seconds)
    except AssertionError:
        pytest.fail(f"not within {seconds} s: {what}")


def expect_writes(meters: Meters, seconds: float = PATIENCE) -> None:
    expect("a write is saved", lambda: meters.send(reading(99, 1)).status == 200, seconds)


def test_writes_go_on_after_a_reboot_beside_a_full_disk(shimmed: Cluster) -> None:
    meters = create(shimmed)
    fill(shimmed[2])
    meters.save(reading(1, 1))
    reboot(shimmed[1])
    meters.save(reading(2, 1))
    set_disk(shimmed[2])
    shimmed.await_health()
    shimmed[0].kill()
    meters.node = shimmed[2]
    assert meters.count() == 3


@pytest.mark.slow
def test_writes_go_on_after_a_reboot_beside_a_slow_disk(shimmed: Cluster) -> None:
    meters = create(shimmed)
    leader = shimmed.leader(meters.table)
    slow, meters.node = (node for node in shimmed.nodes if node is not leader)
    set_disk(slow, sync_ms=3500)
    meters.save(reading(1, 1))
    reboot(leader)
    # The vote, the term's first entry and the striking out each wait for the slow disk, for up to two syncs.
    expect_writes(meters, 60)


def test_two_full_nodes_can_be_drained(shimmed: Cluster) -> None:
    meters = create(shimmed)
    for node in shimmed.nodes[1:]:
        fill(node)
    for _ in range(2):
        shimmed.add_node()
    eventually(lambda: meters.node.sql("SELECT count(*) FROM millrace.nodes") == [(5,)])
    for node in shimmed.nodes[1:3]:
        assert shimmed.begin_drain(node)
    meters.save(reading(1, 1))
    shimmed.await_health()
    held = meters.node.sql("SELECT node FROM millrace.replicas ORDER BY 1")
    assert held == sorted((shimmed[number].address,) for number in (0, 3, 4)) and meters.count() == 2


def stop_unit(node: Node, *, systemd_says: str = "running") -> None:
    assert node.process
    unit = (Path(__file__).parents[2] / "packaging/millrace.service").read_text()
    [script] = re.findall(r"^ExecStop=-/bin/sh -c '(.*)'$", unit, re.MULTILINE)
    subprocess.run(["sh", "-c", f"systemctl() {{ echo {systemd_says}; }}; " + script.replace("$$", "$")],
                   env={"MAINPID": str(node.process.pid)}, check=True)
    node.process.terminate()
    assert node.process.wait(60) == 0
    node.kill()


def shut_down(node: Node) -> None:
    stop_unit(node, systemd_says="stopping")
    node.forget_witness()


def test_nodes_that_were_stopped_in_turn_go_on_without_the_last(cluster: Cluster) -> None:
    meters = create(cluster)
    for node in cluster.nodes:
        stop_unit(node)
    for node in cluster.nodes[:2]:
        node.start()
    expect_writes(meters)


def test_a_node_restarts_twice_while_both_others_are_down(cluster: Cluster) -> None:
    meters = create(cluster)
    cluster[2].kill()
    for node in cluster.nodes[:2]:
        stop_unit(node)
    cluster[0].start()
    cluster[0].http("/health")   # It handles signals once it answers.
    stop_unit(cluster[0])
    for node in cluster.nodes[:2]:
        node.start()
    expect_writes(meters)


def test_writes_go_on_after_an_orderly_reboot_while_another_node_is_down(cluster: Cluster) -> None:
    meters = create(cluster)
    cluster[2].kill()
    shut_down(cluster[1])
    cluster[1].start()
    expect_writes(meters)


@known_issue("K40: after a machine's crash, nothing tells its sound disk from an old one")
def test_writes_go_on_after_a_machine_crashes_while_another_node_is_down(cluster: Cluster) -> None:
    meters = create(cluster)
    cluster[2].kill()
    reboot(cluster[1])
    with where_it_shows():
        eventually(lambda: meters.send(reading(1, 1)).status == 200, 5)


def test_a_machine_that_shuts_down_hands_its_witness_to_one_peer(cluster: Cluster) -> None:
    meters = create(cluster)
    shut_down(cluster[1])
    [keeper] = re.findall(r"(\S+) keeps this node's witness", cluster[1].log.read_text())
    meters.node, other = sorted((cluster[0], cluster[2]), key=lambda node: node.address != keeper)
    other.kill()
    cluster[1].start()
    expect_writes(meters)


@pytest.mark.slow
def test_a_machine_that_is_rolled_back_with_its_witness_loses_nothing(cluster: Cluster,
                                                                      tmp_path: Path) -> None:
    meters = create(cluster)
    node = cluster[1]
    node.kill()
    shutil.copytree(node.data, tmp_path / "data")
    witness = node.witness.read_bytes()
    node.start()
    cluster.await_health()
    cluster[2].kill()
    meters.save(reading(1, 1))

    cluster[0].kill()
    node.wipe()
    shutil.move(tmp_path / "data", node.data)
    node.witness.write_bytes(witness)
    for each in node, cluster[2]:
        each.start()
    for _ in range(4):   # The group may rightly wait for node 0.
        reply = node.http("/v1/sql", f"SELECT count(*) FROM {meters.table}")
        if reply.status == 200 and reply.json()["rows"] != [[2]]:
            pytest.fail("a saved record is missing")


def test_a_first_view_runs_on_two_nodes_though_a_later_table_was_dropped(cluster: Cluster) -> None:
    meters, scratch = Meters(cluster[0], view=False), Meters(cluster[0], view=False)
    scratch.save(*(reading(meter, 1) for meter in range(60)))
    cluster.await_health()
    cluster[0].sql(f"DROP TABLE {scratch.table}")
    cluster.await_health()
    cluster[2].kill()
    meters.save(reading(1, 1))
    meters.create_view(meters.view, "TUMBLE({table}, ts, INTERVAL '10 seconds')")
    meters.save(progress=at(10))
    finals = f"SELECT meter FROM {meters.view} WHERE window_status = 'final'"
    eventually(lambda: cluster[0].http("/v1/sql", finals).json().get("rows") == [[1]], 30)


def test_many_reads_without_a_majority_are_refused_in_time(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(5)
    cluster.form()
    meters = Meters(cluster[0], view=False, partitions=10)
    cluster.await_health()
    holders = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 0")
    for node in [node for node in cluster.nodes if (node.address,) in holders][1:]:
        node.kill()
    with ThreadPoolExecutor(48) as pool:
        reads = [pool.submit(cluster[0].http, "/v1/sql", f"SELECT count(*) FROM {meters.table}")
                 for _ in range(48)]
        refused, _ = wait(reads, PATIENCE)
        cluster[0].kill()
    assert [read.result().status for read in refused] == [503] * 48
