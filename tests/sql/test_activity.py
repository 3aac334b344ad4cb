"""Listing and stopping the queries of any node."""

import socket
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.logins import basic

BOSS = {"user": "boss", "password": "b0ss"}
ANA = {"user": "ana", "password": "hers"}
ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000)"
RUNNING = f"FROM pg_stat_activity WHERE state = 'active' AND query = '{ENDLESS}'"


@pytest.fixture
def node(cluster: Cluster) -> Node:
    cluster[0].sql("CREATE USER boss PASSWORD 'b0ss'; CREATE USER ana PASSWORD 'hers'")
    return cluster[0]


def test_an_administrator_cancels_queries_of_both_ports_on_other_nodes(cluster: Cluster, node: Node) -> None:
    with ThreadPoolExecutor() as pool, cluster[1].connect(**ANA, application_name="report") as connection:
        pid = connection.info.backend_pid
        assert connection.execute("SELECT pg_backend_pid()").fetchall() == [(pid,)]
        in_sql = pool.submit(connection.execute, ENDLESS)
        in_http = pool.submit(cluster[2].http, "/v1/sql", ENDLESS, basic(**ANA))
        eventually(lambda: node.sql(f"SELECT count(*) {RUNNING}", **BOSS) == [(2,)])
        assert node.sql(f"SELECT usename, application_name, node {RUNNING} AND pid = {pid}", **BOSS) == [
            ("ana", "report", cluster[1].address)]

        assert node.sql(f"SELECT usename, pg_cancel_backend(pid) {RUNNING}", **BOSS) == [("ana", True)] * 2
        assert isinstance(in_sql.exception(), psycopg.errors.QueryCanceled)
        assert in_http.result().json()["error"]["code"] == "57014"

        cluster[2].kill()
        connection.execute("BEGIN")
        assert node.sql(f"SELECT state FROM pg_stat_activity WHERE pid = {pid}", **BOSS) == [
            ("idle in transaction",)]
        with node.connect(**BOSS) as boss:
            assert boss.execute("SELECT pg_terminate_backend(%s)", [pid]).fetchall() == [(True,)]
            eventually(lambda: boss.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchall() == [(False,)])
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT 1")


class Client:
    """A session in raw messages, since libpq hides its key and the code of an error that finds it idle."""

    def __init__(self, link: socket.socket) -> None:
        self.link, self.stream = link, link.makefile("rb")
        link.sendall(struct.pack(">II", 16, 3 << 16) + b"user\0a\0\0")
        self.key = self.read_until(b"K")
        self.pid = int.from_bytes(self.key[:4], "big")

    def send(self, sql: str) -> None:
        self.link.sendall(b"Q" + struct.pack(">I", len(sql) + 5) + sql.encode() + b"\0")

    def read_until(self, wanted: bytes) -> bytes:
        while True:
            kind, size = struct.unpack(">cI", self.stream.read(5))
            body = self.stream.read(size - 4)
            if kind == wanted:
                return body


def dial(node: Node) -> socket.socket:
    return socket.create_connection(("127.0.0.1", node.sql_port), timeout=60)


@pytest.fixture
def client(shared_cluster: Cluster) -> Iterator[Client]:
    with dial(shared_cluster[0]) as link:
        made = Client(link)
        with made.stream:
            yield made


def test_a_request_to_cancel_works_through_any_node_but_only_with_the_key(shared_cluster: Cluster,
                                                                          client: Client) -> None:
    def cancel(key: bytes) -> None:
        with dial(shared_cluster[1]) as other:
            other.sendall(struct.pack(">II", 16, 80877102) + key)
            assert other.recv(1) == b""

    client.send(ENDLESS)
    eventually(lambda: shared_cluster[2].sql(f"SELECT 1 {RUNNING}"))
    cancel(client.key[:-1] + bytes([client.key[-1] ^ 1]))
    assert shared_cluster[2].sql(f"SELECT 1 {RUNNING}")
    cancel(client.key)
    assert b"C57014" in client.read_until(b"E")


@pytest.mark.parametrize("statement", ["BEGIN", ENDLESS])
def test_a_terminated_session_is_told_why(shared_cluster: Cluster, client: Client, statement: str) -> None:
    client.send(statement)
    terminate = (f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {client.pid} "
                 f"AND query = '{statement}'")
    eventually(lambda: shared_cluster[1].sql(terminate))
    assert b"FATAL\0C57P01" in client.read_until(b"E") and client.stream.read() == b""


@pytest.mark.parametrize("setting, spared, struck, code", [
    ("idle_in_transaction_session_timeout", "SELECT 1", "BEGIN", b"25P03"),
    ("idle_session_timeout", "BEGIN", "COMMIT", b"57P05")])
def test_an_idle_session_ends_by_its_own_timeout(shared_cluster: Cluster, client: Client, setting: str,
                                                 spared: str, struck: str, code: bytes) -> None:
    client.send(f"{spared}; SET {setting} = '1ms'")
    listed = f"SELECT 1 FROM pg_stat_activity WHERE pid = {client.pid} AND query LIKE 'SET%'"
    eventually(lambda: shared_cluster[1].sql(listed))
    assert shared_cluster[1].sql(listed)
    client.send(struck)
    assert b"FATAL\0C" + code in client.read_until(b"E") and client.stream.read() == b""


def test_users_see_and_stop_only_their_own_and_nobody_sees_a_password(cluster: Cluster, node: Node) -> None:
    def listed(login: dict[str, str]) -> list[tuple[Any, ...]]:
        return node.sql("SELECT usename, query FROM pg_stat_activity WHERE pid <> pg_backend_pid() "
                        "AND query LIKE ANY (ARRAY['ALTER%', 'SELECT 1']) ORDER BY 1", **login)

    with cluster[1].connect(**BOSS) as boss, cluster[2].connect(**ANA) as ana:
        boss.execute("ALTER USER boss PASSWORD 'b0ss'")
        ana.execute("SELECT 1")
        assert listed(BOSS) == [("ana", "SELECT 1"), ("boss", "ALTER USER ...")]
        assert listed(ANA) == [("ana", "SELECT 1")]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            node.sql(f"SELECT pg_terminate_backend({boss.info.backend_pid})", **ANA)
        assert node.sql(f"SELECT pg_cancel_backend({ana.info.backend_pid})", **ANA) == [(True,)]
        assert boss.execute("SELECT 1").fetchall() == ana.execute("SELECT 1").fetchall()
