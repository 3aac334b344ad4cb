"""Clients that hold connections or memory, and do nothing with them, stop nobody else."""

import resource
import socket
from collections.abc import Callable
from contextlib import ExitStack

from cluster import Cluster
from meters import Meters, reading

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
