"""What a client is told of a commit is what became of it."""

import socket
import struct
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, millrace


def test_a_cancel_request_never_disowns_a_commit(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)")
    stop = threading.Event()

    def cancel_until_stopped(cancel: Callable[[], object]) -> None:
        while not stop.wait(0.001):
            cancel()

    update = "UPDATE counter SET n = n + 1"
    cancel_all = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'UPDATE%'"
    outcomes = {"made": 0, "cancelled": 0}
    with ThreadPoolExecutor() as pool, node.connect() as client, node.connect() as other:
        cancels = [pool.submit(cancel_until_stopped, cancel)
                   for cancel in (client.cancel, lambda: other.execute(cancel_all))]
        try:
            for turn in range(300):
                if turn % 3 == 0:
                    reply = node.http("/v1/sql", update)
                    assert reply.status == 200 or reply.json()["error"]["code"] == "57014"
                    outcomes["made" if reply.status == 200 else "cancelled"] += 1
                    continue
                try:
                    client.execute(update, prepare=turn % 3 == 1)
                    outcomes["made"] += 1
                except psycopg.errors.QueryCanceled:
                    outcomes["cancelled"] += 1
        finally:
            stop.set()
        for cancel in cancels:
            cancel.result()
    assert node.sql("TABLE counter") == [(outcomes["made"],)], outcomes


def test_a_portal_ends_with_its_transaction(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("CREATE TABLE undone (n int)")
    messages = [(b"Q", b"BEGIN\0"), (b"P", b"s\0INSERT INTO undone VALUES (1)\0\0\0"),
                (b"B", b"p\0s\0" + bytes(6)), (b"S", b""), (b"Q", b"ROLLBACK; BEGIN\0"),
                (b"E", b"p\0" + bytes(4)), (b"S", b""), (b"Q", b"COMMIT\0"), (b"X", b"")]
    with socket.create_connection(("127.0.0.1", node.sql_port), timeout=60) as client:
        client.sendall(struct.pack(">II", 16, 3 << 16) + b"user\0a\0\0")
        client.sendall(b"".join(kind + struct.pack(">I", 4 + len(body)) + body for kind, body in messages))
        assert b"C34000\0" in client.makefile("rb").read()
    assert node.sql("TABLE undone") == []


def test_what_a_query_shows_of_a_commit_in_doubt_stays_so(make_cluster: Callable[..., Cluster],
                                                          tmp_path: Path) -> None:
    cluster = make_cluster()
    cluster.slow_down_disks()
    stall = tmp_path / "stall"
    for node in cluster.nodes[1:]:
        node.environment["STALL_FILE"] = str(stall)
    cluster.form()
    cluster[0].sql("CREATE TABLE ledger (n int)")
    shown = []
    with cluster[0].connect() as client:
        client.execute("BEGIN; INSERT INTO ledger VALUES (1)")
        stall.touch()
        with pytest.raises(psycopg.errors.CannotConnectNow):
            client.execute("COMMIT")
        with suppress(psycopg.errors.CannotConnectNow):
            shown.append(client.execute("TABLE ledger").fetchall())
    stall.unlink()
    cluster.await_health()
    cluster[0].sql("CREATE TABLE later (n int)")
    assert shown in ([], [cluster[0].sql("TABLE ledger")])


def test_init_fails_if_it_cannot_print_the_password(make_cluster: Callable[..., Cluster],
                                                    tmp_path: Path) -> None:
    secret = tmp_path / "secret"
    secret.write_text("5e" * 32)
    cluster = make_cluster(3, ["--secret-file", secret])
    for node in cluster.nodes:
        node.start()
    with open("/dev/full", "w") as full:
        done = subprocess.run([PROGRAM, "init", cluster.addresses, "--secret-file", secret], stdout=full,
                              cwd=tmp_path)
    assert done.returncode != 0
    assert "Password of user admin" in millrace("init", cluster.addresses, "--secret-file", secret,
                                                cwd=tmp_path).stdout
