"""Listing and stopping the queries of any node."""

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
