"""Saved records outlast empty disks, old machines and moves back to former nodes, on real processes."""

import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.cluster import Cluster, Node, eventually, millrace

TABLE = """CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
           WITH (event_time = 'ts', partitions = {})"""


@pytest.fixture
def impatient(tmp_path: Path) -> Iterator[Cluster]:
    """Replaces a silent node after a few seconds."""
    cluster = Cluster(tmp_path, arguments=["--replace-after", 3, "--memory", "512MiB"])
    cluster.form()
    yield cluster
    cluster.close()


def save(node: Node, first: int, last: int) -> None:
    node.sql(f"INSERT INTO t SELECT g, '2026-01-05 10:00Z' FROM generate_series({first}, {last}) g")


def assert_holds(cluster: Cluster, records: int) -> None:
    cluster.await_health()
    for node in cluster.nodes:
        assert node.sql("SELECT count(*) FROM t") == [(records,)]
        assert node.metric("millrace_raft_divergences_total") == 0


@pytest.mark.slow
def test_an_empty_disk_while_the_newer_nodes_are_given_up(impatient: Cluster) -> None:
    impatient[0].sql(TABLE.format(64))
    save(impatient[0], 1, 10000)
    newcomers = [impatient.add_node(), impatient.add_node()]
    eventually(lambda: len(impatient[0].sql("SELECT * FROM millrace.nodes")) == 5)
    impatient.await_health()
    shares = [count for count, in impatient[0].sql("SELECT count(*) FROM millrace.replicas GROUP BY node")]
    assert len(shares) == 5 and max(shares) - min(shares) <= 1

    for node in newcomers:
        node.kill()
    impatient[2].wipe()
    impatient[2].start()
    eventually(lambda: len(impatient[0].sql("SELECT DISTINCT node FROM millrace.replicas")) == 3)
    time.sleep(2)  # Long enough for a wrong election.
    for node in newcomers:
        node.start()
    assert_holds(impatient, 10000)


def holders(cluster: Cluster) -> list[int]:
    addresses = [address for address, in cluster[-1].sql("SELECT node FROM millrace.replicas")]
    return [number for number, node in enumerate(cluster.nodes) if node.address in addresses]


def place_apart_from_the_catalog(cluster: Cluster) -> None:
    """Puts the catalog on the last three of eight nodes, and a table of one partition on nodes 1 to 3."""
    for node in cluster.nodes[:5]:
        cluster.run("drain", node.address)
    for node in cluster.nodes[:5]:
        cluster.run("drain", node.address, "--undo")
    cluster[-1].sql(TABLE.format(1))
    while holders(cluster) != [1, 2, 3]:
        cluster[-1].sql("DROP TABLE t")
        cluster[-1].sql(TABLE.format(1))
    cluster.await_health()


@pytest.mark.parametrize("leaving, wiped", [([1, 2], []), ([1], [2])], ids=["sound disks", "an empty disk"])
@pytest.mark.slow
def test_a_move_back_when_a_replica_has_missed_the_move(make_cluster: Callable[..., Cluster],
                                                        leaving: list[int], wiped: list[int]) -> None:
    cluster = make_cluster(8, ["--memory", "256MiB", "--threads", 1])
    cluster.form()
    place_apart_from_the_catalog(cluster)

    # The pauses stand in for a long copy, during which node 3 crashes.
    for number in 1, 2:
        cluster[number].pause()
    for number in leaving:
        assert cluster.begin_drain(cluster[number])
    time.sleep(6)
    cluster[3].kill()
    for number in 1, 2:
        cluster[number].resume()
    for number in leaving:
        cluster.run("drain", cluster[number].address)
    save(cluster[-1], 1, 1000)

    newcomers = [cluster[number] for number in holders(cluster) if number not in (1, 2, 3)]
    for node in newcomers:
        node.kill()
    for number in wiped:
        cluster[number].wipe()
        cluster[number].start()
    cluster[3].start()
    for number in leaving:
        cluster.run("drain", cluster[number].address, "--undo")
    for node in newcomers:
        assert cluster.begin_drain(node)
    eventually(lambda: holders(cluster) == [1, 2, 3])
    time.sleep(3)  # Long enough for a wrong election.
    for node in newcomers:
        node.start()
    assert_holds(cluster, 1000)


def test_a_return_to_an_old_machine_with_its_equally_old_witness(cluster: Cluster) -> None:
    first, moved, third = cluster.nodes
    first.sql(TABLE.format(4))
    save(first, 1, 100)
    moved.change_machine()
    moved.start()
    cluster.await_health()
    third.kill()
    save(first, 101, 200)

    first.kill()
    moved.return_to_old_machine()
    moved.start()
    third.start()
    assert "No leader" in cluster.run("status", "--wait", 3, check=False).stdout
    first.start()
    assert_holds(cluster, 200)


def test_a_rolling_reboot_can_go_by_health_while_tables_are_made(cluster: Cluster) -> None:
    for number in range(12):
        node, other = cluster[number % 3], cluster[(number + 1) % 3]
        node.kill()
        node.forget_witness()
        if number > 0:
            other.sql(f"INSERT INTO t{number - 1} SELECT i, now() FROM generate_series(1, 50) i")
        other.sql(TABLE.format(12).replace("TABLE t", f"TABLE t{number}"))
        other.sql(f"INSERT INTO t{number} SELECT i, now() FROM generate_series(1, 50) i")
        node.start()
        deadline = time.monotonic() + 60
        while node.http("/health").status != 200:  # With no pause, or the moment would be missed.
            assert time.monotonic() < deadline


def test_health_fails_on_a_node_that_cannot_vote_and_the_other_ports_still_answer(cluster: Cluster) -> None:
    cluster[0].sql(TABLE.format(4))
    cluster.await_health()
    cluster[2].kill()
    cluster[1].restart()
    eventually(lambda: cluster[1].http("/health").status == 200)

    cluster[1].kill()
    cluster[1].forget_witness()
    cluster[1].start()
    health = cluster[1].http("/health")
    assert health.status == 503 and "cannot vote" in health.body.decode()
    assert cluster[1].http("/metrics").status == 200
    cluster[2].start()
    eventually(lambda: cluster[1].http("/health").status == 200)
    cluster[0].kill()
    save(cluster[1], 1, 100)


def test_a_witness_that_is_placed_elsewhere_spares_a_restarted_container_the_wait(cluster: Cluster) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as kept:
        cluster[1].arguments += ["--witness", kept]
        cluster[1].restart()
        cluster[0].sql(TABLE.format(4))
        cluster.await_health()
        cluster[2].kill()
        cluster[1].kill()
        cluster[1].forget_witness()
        cluster[1].start()
        save(cluster[1], 1, 100)


def test_a_witness_that_could_be_restored_with_the_data_is_refused(tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as data:
        refusals = {data: "outside --data", "/proc": "must be on a tmpfs", f"{tmp_path}/no": "cannot find"}
        for witness, why in refusals.items():
            done = millrace("node", "--data", data, "--witness", witness, check=False, timeout=20)
            assert done.returncode == 1 and why in done.stderr, done.stderr
