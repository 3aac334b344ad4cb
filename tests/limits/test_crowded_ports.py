"""Clients that hold connections or memory, and do nothing with them, stop nobody else."""

import resource
import select
import socket
import struct
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, ndjson, reading

DESCRIPTORS = 256


def connect(port: int) -> socket.socket:
    return socket.create_connection(("127.0.0.1", port), timeout=60)


def test_idle_connections_on_every_port_leave_room_for_files_and_clients(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    node = cluster[0]
    node.launcher += ["prlimit", f"--nofile={DESCRIPTORS}"]
    cluster.form()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as crowd, node.connect() as session:
        for port in node.sql_port, node.http_port, int(node.address.split(":")[1]):
            for _ in range(DESCRIPTORS):
                connection = crowd.enter_context(connect(port))
                if port == node.http_port:
                    connection.sendall(b"GET /health HTTP/1.1\r\n\r\n")

        meters = Meters(node)
        assert meters.send(reading(1, 1)).status == 200
        cluster[1].restart()
        cluster.await_health()
        assert session.execute(f"SELECT count(*) FROM {meters.table}".encode()).fetchall() == [(1,)]
    assert "Too many open files" not in node.log.read_text()


def compressed(records: range) -> bytes:
    """From a pipe, zstd cannot tell that a small window would do."""
    text = ndjson(reading(meter, 1) for meter in records).encode()
    return subprocess.run(["zstd", "-c"], input=text, capture_output=True, check=True).stdout


def message(kind: bytes, body: bytes, length: int | None = None) -> bytes:
    return kind + struct.pack(">I", length or len(body) + 4) + body


def stall(crowd: ExitStack, node: Node, port: int, start: bytes, of: str) -> list[socket.socket]:
    """Begins requests until their share of memory is used up."""
    connections = [crowd.enter_context(connect(port)) for _ in range(8)]
    for connection in connections:
        connection.sendall(start)
    eventually(lambda: node.metric(f'millrace_client_input_refusals_total{{of="{of}"}}'))
    return connections


@pytest.fixture
def small(make_cluster: Callable[..., Cluster]) -> Meters:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    return Meters(cluster[0], view=False)


@pytest.mark.parametrize("trickles", [False, True])
def test_a_stalled_upload_gives_up_its_compression_window(small: Meters, trickles: bool) -> None:
    head = f"POST {small.path()} HTTP/1.1\r\nContent-Length: 10000000\r\n\r\n".encode()
    body = compressed(range(20_000))
    sent = len(body) // 2
    with ExitStack() as crowd, ThreadPoolExecutor() as pool:
        stalled = stall(crowd, small.node, small.node.http_port, head + body[:sent], "compression_windows")
        reply = pool.submit(small.post, compressed(range(20_000, 40_000)), "application/x-ndjson")
        while wait([reply], timeout=0.5).not_done:
            for connection in stalled if trickles else []:
                with suppress(OSError):
                    connection.sendall(body[sent:sent + 1])
            sent += 1
        assert reply.result().status == 200, reply.result()
        assert select.select(stalled, [], [], 0)[0][0].recv(100).startswith(b"HTTP/1.1 429")


def test_a_stalled_copy_gives_up_its_room_for_a_long_record(small: Meters) -> None:
    start = (message(b"", struct.pack(">I", 3 << 16) + b"user\0millrace\0\0")
             + message(b"Q", f"COPY {small.table} FROM STDIN (FORMAT csv)\0".encode())
             + message(b"d", b"1" * 900_000, 10_000_000))
    with ExitStack() as crowd:
        stall(crowd, small.node, small.node.sql_port, start, "long_records")
        assert small.send(reading(1, 2, note="x" * 1_000_000)).status == 200


def test_a_stalled_statement_gives_up_its_room(small: Meters) -> None:
    start = b"POST /v1/sql HTTP/1.1\r\nContent-Length: 8000000\r\n\r\n" + b" " * 3_000_000
    with ExitStack() as crowd:
        stall(crowd, small.node, small.node.http_port, start, "large_statements")
        eventually(lambda: small.node.http("/v1/sql", "SELECT 1" + " " * 1_000_000).status == 200)
