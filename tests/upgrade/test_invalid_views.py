"""Views that earlier releases could leave invalid, and transactions before the replicas check for that."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import previous_release, unfinalized
from harness.postgres import Connection, ask
from harness.programs import PREVIEW, PREVIOUS

READINGS = ("CREATE TABLE readings (meter int, ts timestamptz, kwh numeric(9,3), PRIMARY KEY (meter, ts)) "
            "WITH (event_time = 'ts', partitions = 2)")
ROWS = "INSERT INTO readings VALUES (1, '2026-01-05 10:15Z', 1.5), (1, '2026-01-05 10:30Z', 2.25)"
SEAL = "CALL seal('readings', now())"
HOURLY = ("CREATE OR REPLACE MATERIALIZED VIEW hourly AS SELECT window_start, meter, "
          "{}(kwh)::numeric(12,3) AS kwh FROM TUMBLE(readings, ts, '1 hour') GROUP BY 1, 2")
RETENTION = "ALTER MATERIALIZED VIEW hourly SET (retention = '10 years')"
EACH_RELEASE = pytest.mark.parametrize("earlier", [PREVIOUS, PREVIEW], ids=["0.5.1", "preview"])


def ask_until_the_end(connection: Connection, statement: str) -> None:
    """Its node may be the one that ends."""
    with suppress(psycopg.OperationalError):
        ask(connection, statement)


def upgrade_once_a_node_has_ended(cluster: Cluster) -> None:
    eventually(lambda: any(node.process and node.process.poll() is not None for node in cluster.nodes))
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.program = None
        node.start()
    cluster.await_health()
    assert cluster[0].sql("SELECT count(*), sum(kwh)::text FROM readings") == [(2, "3.750")]


@pytest.mark.slow
@EACH_RELEASE
def test_a_rollup_of_another_query_no_longer_ends_nodes_and_can_be_mended(
        make_cluster: Callable[..., Cluster], earlier: Path) -> None:
    cluster = previous_release(make_cluster(), earlier)
    for statement in (READINGS, HOURLY.format("avg"), ROWS, SEAL):
        cluster[0].sql(statement)
    with cluster[0].connect() as one:
        one.execute(f"BEGIN; {RETENTION}")
        cluster[1].sql(HOURLY.format("max"))
        ask_until_the_end(one, "COMMIT")
    upgrade_once_a_node_has_ended(cluster)

    with cluster[0].connect() as connection:
        assert "RESET (retention)" in ask(connection, "TABLE hourly").message
    cluster[0].sql(f"ALTER MATERIALIZED VIEW hourly RESET (retention); {RETENTION}")
    eventually(lambda: cluster[1].sql("SELECT saved_through IS NOT NULL FROM millrace.views") == [(True,)])
    assert cluster[2].sql("SELECT kwh::text FROM hourly") == [("2.250",)]


@pytest.mark.slow
@EACH_RELEASE
def test_a_view_that_reads_another_type_no_longer_ends_nodes_and_can_be_mended(
        make_cluster: Callable[..., Cluster], earlier: Path) -> None:
    bills = ("CREATE OR REPLACE MATERIALIZED VIEW bills WITH (retention = '10 years') AS "
             "SELECT window_start, meter, zone, sum(kwh * cents) "
             "FROM TUMBLE(readings, ts, '1 day') CROSS JOIN AS_OF(prices, ts) GROUP BY 1, 2, 3")
    column = "ALTER TABLE prices ADD COLUMN zone text"
    cluster = previous_release(make_cluster(), earlier)
    cluster[0].sql("CREATE TABLE prices (since timestamptz PRIMARY KEY, cents int) WITH (valid_from = since)")
    cluster[0].sql("INSERT INTO prices VALUES ('2020-01-01Z', 30)")
    with cluster[0].connect() as one:
        for statement in ("BEGIN", column, READINGS, bills, ROWS, "ROLLBACK", SEAL,
                          "ALTER TABLE prices ADD COLUMN tax numeric(9,1)"):
            ask(one, statement)
        ask_until_the_end(one, "UPDATE prices SET tax = 7.5; TABLE bills")
    upgrade_once_a_node_has_ended(cluster)

    assert cluster[0].sql("SELECT suspended_for FROM millrace.views") == [("invalid",)]
    for statement in (column, "UPDATE prices SET zone = 'north'",
                      "ALTER MATERIALIZED VIEW bills RESET (retention)", bills):
        cluster[0].sql(statement)
    assert cluster[1].sql("SELECT zone, sum::text FROM bills") == [("north", "112.500")]


@pytest.mark.parametrize("second", [0, 1], ids=["one node", "two nodes"])
def test_before_finalizing_a_retention_and_a_replacement_never_both_commit(
        make_cluster: Callable[..., Cluster], second: int) -> None:
    cluster = unfinalized(make_cluster())
    cluster[0].sql(READINGS)
    with cluster[0].connect() as one, cluster[second].connect() as other, ThreadPoolExecutor(2) as pool:
        for _ in range(20):
            one.execute(f"DROP VIEW IF EXISTS hourly; {HOURLY.format('avg')}".encode())
            one.execute(f"BEGIN; {RETENTION}")
            other.execute(f"BEGIN; {HOURLY.format('max')}".encode())
            codes = [answer.error for answer in pool.map(ask, (one, other), ["COMMIT"] * 2)]
            assert sorted(code or "" for code in codes) == ["", "40001"]


def test_before_finalizing_a_transaction_that_would_conflict_with_itself_is_refused(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = unfinalized(make_cluster())
    cluster[0].sql(f"{READINGS}; {HOURLY.format('avg')}")
    with cluster[0].connect() as connection:
        answer = ask(connection, f"{HOURLY.format('max')}; "
                                 "ALTER MATERIALIZED VIEW hourly SET (restate_within = '1 day')")
    assert answer.error == "0A000" and "--finalize" in answer.message
