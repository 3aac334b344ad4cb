"""A cluster is not taken for another that has its addresses, nor a copied directory for its original."""

import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import PROGRAM, Cluster, Node, Port, eventually, millrace
from harness.meters import Meters, at, reading

SHAPE = "(id bigint, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 6)"


def rows(ids: range) -> str:
    return "".join(f"{number},{at(0)}\n" for number in ids)


def count(node: Node, table: str) -> Any:
    return node.sql(f"SELECT count(*) FROM {table}")[0][0]


def form_anew(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.wipe()
    cluster.form(founders=3)


@contextmanager
def running(*arguments: object) -> Iterator[subprocess.Popen[str]]:
    process = subprocess.Popen([PROGRAM, *map(str, arguments)], text=True, stdin=subprocess.PIPE,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    with suppress(BrokenPipeError), process:
        try:
            yield process
        finally:
            process.kill()


def test_commands_keep_away_from_a_node_that_went_to_another_cluster(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    other = make_cluster()
    other.form()
    for each in cluster, other:
        each[0].sql(f"CREATE TABLE t {SHAPE}")
    cluster.await_health()
    stray = cluster[0]
    stray.wipe()
    stray.set_option("--join", other.addresses)
    stray.start()
    eventually(lambda: count(other[0], "millrace.nodes") == 4)
    other.await_health()

    assert "600 saved" in cluster.run("feed", "t", input="id,ts\n" + rows(range(600))).stdout
    assert (count(cluster[1], "t"), count(other[0], "t")) == (600, 0)
    assert " 600 records" in cluster.run("backup", tmp_path / "backup").stdout
    unclear = millrace("status", "--cluster", f"{stray.address},{cluster[1].address}", check=False)
    assert unclear.returncode == 1 and "different clusters" in unclear.stderr


@pytest.mark.parametrize("size", [3, 6])
def test_a_feed_stops_when_another_cluster_is_formed_at_its_addresses(make_cluster: Callable[..., Cluster],
                                                                      size: int) -> None:
    cluster = make_cluster(size)
    cluster.form()
    cluster[0].sql(f"CREATE TABLE power {SHAPE}")
    with running("feed", "power", "--cluster", cluster.addresses) as feed:
        assert feed.stdin
        feed.stdin.write("id,ts\n" + rows(range(100)))
        feed.stdin.flush()
        eventually(lambda: count(cluster[0], "power") == 100)
        form_anew(cluster)
        cluster[0].sql(f"CREATE TABLE gas {SHAPE}")
        said, _ = feed.communicate(rows(range(100, 200)), timeout=120)
    assert count(cluster[0], "gas") == 0
    assert feed.returncode == 1 and "another cluster" in said


def test_watch_stops_when_another_cluster_is_formed_at_its_addresses(cluster: Cluster) -> None:
    meters = Meters(cluster[0])
    with running("watch", meters.view, "--cluster", cluster.addresses) as watch:
        assert watch.stdout
        meters.save(reading(1, 1))
        assert watch.stdout.readline()
        form_anew(cluster)
        Meters(cluster[0]).save(reading(987654321, 1))
        said, _ = watch.communicate(timeout=60)
    assert watch.returncode == 1 and "another cluster" in said and "987654321" not in said


def test_a_node_without_its_catalog_takes_its_replicas_to_no_other_cluster(
        cluster: Cluster, make_cluster: Callable[..., Cluster]) -> None:
    other = make_cluster()
    other.form()
    cluster.await_health()
    for node in cluster.nodes:
        node.kill()
    for name in "catalog", "catalog-replica":
        (cluster[0].data / name).unlink(missing_ok=True)
    cluster[0].set_option("--join", other.addresses)
    cluster[0].start()
    eventually(lambda: any(node.metric("millrace_rpc_foreign_messages_total") for node in other.nodes), 20)
    assert count(other[0], "millrace.nodes") == 3


def test_a_directory_under_another_name_joins_only_what_join_names(cluster: Cluster) -> None:
    cluster[0].sql(f"CREATE TABLE t {SHAPE}; COMMIT; INSERT INTO t VALUES (1, now())")
    cluster.await_health()
    cluster[2].kill()
    moved = Node(cluster.directory / "moved", ["--threads", 2, "--memory", "1GiB"])
    cluster.nodes.append(moved)
    shutil.copytree(cluster[2].data, moved.data)

    refused = millrace("node", *moved.arguments, check=False, timeout=20)
    assert refused.returncode == 1 and f"is that of node {cluster[2].address}" in refused.stderr
    assert count(cluster[0], "millrace.nodes") == 3

    moved.arguments += ["--join", cluster[0].address]
    moved.start()
    eventually(lambda: count(cluster[0], "millrace.nodes") == 4)
    assert count(moved, "t") == 1


def test_a_node_refuses_the_directory_of_another(cluster: Cluster) -> None:
    cluster.await_health()
    for node in cluster.nodes[:2]:
        node.kill()
    arguments = [cluster[1].data if each == cluster[0].data else each for each in cluster[0].arguments]
    refused = millrace("node", *arguments, check=False, timeout=20)
    assert refused.returncode == 1 and f"is that of node {cluster[1].address}" in refused.stderr
    cluster.restart()


def test_up_refuses_other_ports_than_its_cluster_has(tmp_path: Path) -> None:
    ports = Port.block(100)
    with running("up", "--data", tmp_path, "--base-port", ports[0].number) as up:
        assert up.stdout and "is up" in up.stdout.readline()
        up.send_signal(signal.SIGINT)
        up.wait()
    refused = millrace("up", "--data", tmp_path, "--base-port", ports[5].number, check=False, timeout=20)
    assert (refused.returncode, refused.stdout) == (1, "")
    assert f"--base-port {ports[0].number}" in refused.stderr


@pytest.mark.parametrize("knows_its_name", [True, False])
def test_a_whole_set_of_replicas_cannot_move_at_once(make_cluster: Callable[..., Cluster],
                                                     knows_its_name: bool) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], partitions=2, view=False)
    meters.save(*(reading(meter, 1) for meter in range(50)))
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 1")
    holders = [node for node in cluster.nodes if (node.address,) in held]
    for node in holders:
        node.kill()

    if not knows_its_name:   # As 0.3.0 left it.
        (holders[0].data / "identity").unlink()
    moved = Node(holders[0].data, ["--threads", 2, "--memory", "1GiB", "--join", cluster.addresses])
    done = millrace("node", *moved.arguments, check=False, timeout=30)
    assert done.returncode == 1 and "move one node at a time" in done.stderr, done.stderr
    for node in holders:
        node.start()
    cluster.await_health()
    assert meters.count() == 50
