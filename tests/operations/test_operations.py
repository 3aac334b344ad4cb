"""Forming, growing, shrinking and restarting clusters of real processes."""

import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, Node, Port, eventually, fetch, millrace

ROWS = 3000


def fill(node: Node) -> None:
    node.sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) "
             "WITH (event_time = 'ts', partitions = 12)")
    node.sql("INSERT INTO t VALUES " + ",".join(f"({row}, '2024-01-01Z')" for row in range(ROWS)))


def assert_whole(node: Node) -> None:
    eventually(lambda: node.http("/health").status == 200)
    assert node.sql("SELECT count(*), sum(id) FROM t") == [(ROWS, sum(range(ROWS)))]


def replicas_on(asked: Node, holder: Node) -> int:
    query = f"SELECT count(*) FROM millrace.replicas WHERE table_name = 't' AND node = '{holder.address}'"
    return asked.sql(query)[0][0]


def test_nodes_wait_for_init_which_works_once(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.start()
    assert cluster[0].http("/health").status == 503
    assert "millrace init" in cluster.run("status", check=False).stderr
    assert "at least 3" in millrace("init", cluster[0].address, check=False).stderr

    millrace("init", cluster.addresses.replace("127.0.0.1", "localhost"))
    assert cluster[0].http("/health").status == 200
    assert "Healthy" in cluster.run("status", "--wait", 60).stdout
    again = millrace("init", cluster.addresses, check=False)
    assert again.returncode == 1 and "holds data" in again.stderr


def test_status_names_what_is_down(cluster: Cluster) -> None:
    fill(cluster[0])
    cluster[0].kill()
    cluster[1].kill()
    eventually(lambda: "No leader" in cluster.run("status", check=False).stdout)
    status = cluster.run("status", "--wait", 1, check=False)
    assert status.returncode == 1
    assert f"Replica on {cluster[0].address} (down)" in status.stdout


def test_status_names_the_feed_that_keeps_a_table_from_its_first_watermark(cluster: Cluster) -> None:
    cluster[0].sql("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = 1)")
    cluster[0].sql("CALL open_feed('t', 'north')")
    assert "no watermark yet, held by feed north" in cluster.run("status").stdout


def test_each_node_in_turn_comes_back_from_an_empty_disk(cluster: Cluster) -> None:
    fill(cluster[0])
    for node in cluster.nodes:
        node.wipe()
        node.start()
        cluster.await_health()
    assert_whole(cluster[0])


def test_all_nodes_reboot_at_once(cluster: Cluster) -> None:
    fill(cluster[0])
    for node in cluster.nodes:
        node.kill()
        node.forget_witness()
    for node in cluster.nodes:
        node.start()
    cluster.await_health()
    assert_whole(cluster[2])


def test_a_node_joins_and_another_is_drained_and_removed(cluster: Cluster) -> None:
    fill(cluster[0])
    newcomer = cluster.add_node()
    eventually(lambda: replicas_on(cluster[1], newcomer) == 9)
    assert "removed" in cluster.run("drain", cluster[0].address, "--remove").stdout
    cluster[0].wipe()
    cluster.await_health()
    assert cluster[0].address not in cluster.run("status").stdout
    assert_whole(newcomer)


def test_a_dead_node_is_replaced(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(4, ["--replace-after", 3])
    cluster.form()
    fill(cluster[1])
    cluster[0].wipe()
    cluster.await_health()
    cluster[1].wipe()
    assert_whole(cluster[2])


def test_options_come_from_a_file_unless_given(cluster: Cluster, tmp_path: Path) -> None:
    config = tmp_path / "node.toml"
    config.write_text('zone = "east"\ndata = "/proc/not-used"\nreplace-after = 600\n')
    node = cluster.add_node("--config", config)
    eventually(lambda: (node.address, "east") in cluster[0].sql("SELECT node, zone FROM millrace.nodes"))


@pytest.mark.parametrize("arguments, complaint", [
    (["--listen", "7400"], "HOST:PORT"),
    (["--memory", "1MiB"], "128MiB"),
    (["--tls-cert", "alone.pem"], "--tls-key"),
    (["--secret-file", "missing"], "cannot read missing"),
])
def test_a_bad_option_is_named(arguments: list[str], complaint: str, tmp_path: Path) -> None:
    done = millrace("node", "--data", tmp_path, *arguments, check=False)
    assert done.returncode != 0 and complaint in done.stderr


def test_a_directory_or_port_in_use_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    def complaint(data: Path, listen: object) -> str:
        return millrace("node", "--data", data, "--listen", listen, check=False).stderr

    assert "another process is using" in complaint(cluster[0].data, Port())
    assert "cannot listen" in complaint(tmp_path, cluster[0].address)


def test_up_restarts_its_cluster_and_stops_it_on_an_interrupt(tmp_path: Path) -> None:
    ports = Port.block(100)
    http = f"http://{ports[80]}"
    for statement, answer in [("CREATE TABLE colours (name text PRIMARY KEY)", b"rows"),
                              ("SELECT count(*) FROM colours", b"[[0]]")]:
        command = [str(PROGRAM), "up", "--data", str(tmp_path), "--base-port", str(ports[0].number),
                   "--memory", "256MiB"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                assert up.stdout and "3 nodes is up" in up.stdout.readline()
                assert answer in fetch(f"{http}/v1/sql", statement).body
                nodes = Path(f"/proc/{up.pid}/task/{up.pid}/children").read_text().split()
                assert [f"--memory\0{256 << 20}" in Path(f"/proc/{pid}/cmdline").read_text()
                        for pid in nodes] == [True] * 3
                second = subprocess.run(command, capture_output=True, text=True, timeout=60)
                assert (second.returncode, second.stdout) == (1, "") and "--base-port" in second.stderr
            finally:
                up.send_signal(signal.SIGINT)
            assert up.wait() == 0
        assert not any(port.is_open() for port in ports)


def test_reference_tables_stay_small_enough_for_an_empty_node_to_fetch(cluster: Cluster) -> None:
    def create(name: str) -> None:
        cluster[0].sql(f"""CREATE TABLE {name} (note text); INSERT INTO {name}
                           SELECT repeat(md5(n::text), 30) FROM generate_series(1, 30000) AS n""")

    for name in "abcd":
        create(name)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="together"):
        create("e")
    cluster[1].wipe()
    cluster[1].start()
    cluster.await_health()
    assert cluster[1].sql("SELECT count(*) FROM d") == [(30000,)]
