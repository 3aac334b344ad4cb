"""No local time moves when the nodes behind a running PgBouncer change their release."""

from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters
from harness.pooler import running_pooler
from harness.postgres import Connection, ask
from harness.programs import PREVIOUS

BERLIN = ", zone = 'Europe/Berlin', allowed_lateness = 'forever'"
NOON = "2025-07-01 12:00"


def test_an_upgrade_and_the_way_back_move_no_local_time(make_cluster: Callable[..., Cluster],
                                                        monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("PGTZ", raising=False)
    cluster = make_cluster()
    node = cluster[0]
    for each in cluster.nodes:
        each.program = PREVIOUS
    cluster.form()
    table = Meters(node, BERLIN, view=False, partitions=1).table

    def insert(pooler: str) -> str:
        def answer() -> str | None:
            try:
                with psycopg.connect(pooler, autocommit=True) as client:
                    return client.execute(f"INSERT INTO {table} VALUES (1, '{NOON}')".encode()).statusmessage
            except psycopg.OperationalError:
                return None  # The pooler has not yet noticed the restart.
            except psycopg.DataError as refusal:
                return str(refusal)

        said = str(eventually(answer))
        assert [time.hour for time, in node.sql(f"SELECT ts FROM {table}")] == [10]
        return said

    with running_pooler(node) as old_pooler, running_pooler(node) as later_pooler:
        assert insert(old_pooler) == "INSERT 0 1"
        for program in (None, PREVIOUS, None):
            for each in cluster.nodes:
                each.program = program
                each.restart()
            cluster.await_health()
            assert insert(old_pooler) == insert(later_pooler) == "INSERT 0 1"
        eventually(lambda: cluster.run("upgrade", "--finalize", check=False).returncode == 0)
        node.restart()
        cluster.await_health()
        assert "until it is restarted" in insert(old_pooler)
    with running_pooler(node) as restarted:
        assert insert(restarted) == "INSERT 0 1"


def copy(client: Connection, table: str, row: str) -> None:
    with client.cursor().copy(f"COPY {table} (meter, ts, seen) FROM STDIN CSV".encode()) as rows:
        rows.write(row + "\n")


def test_utc_from_a_pooler_places_no_local_time(shared_cluster: Cluster,
                                                monkeypatch: pytest.MonkeyPatch) -> None:
    node = shared_cluster[0]
    table = Meters(node, BERLIN, view=False, partitions=1).table
    node.sql(f"ALTER TABLE {table} ADD COLUMN seen timestamptz")
    insert = f"INSERT INTO {table} (meter, ts, seen) VALUES (%s, %s, %s)".encode()
    monkeypatch.setenv("PGTZ", "UTC")
    with (running_pooler(node) as pooler,
          psycopg.connect(pooler, autocommit=True, prepare_threshold=None) as client):
        for ts, seen in [(NOON, NOON + "Z"), (NOON + "Z", NOON)]:
            with pytest.raises(psycopg.DataError, match="in doubt"):
                client.cursor().executemany(insert, [(0, ts, seen)] * 3)
            with pytest.raises(psycopg.DataError, match="in doubt"):
                copy(client, table, f"0,{ts},{seen}")
        assert "in doubt" in ask(client, f"CALL seal('{table}', '{NOON}')").message
        client.execute(insert, (1, NOON + "Z", NOON + "Z"))
        copy(client, table, f"2,{NOON}Z,{NOON}Z")
        client.execute("SET TimeZone = 'UTC'")
        with psycopg.connect(pooler, autocommit=True) as other:
            other.execute("SET TimeZone = 'Asia/Tokyo'")
        client.execute(insert, (3, NOON, NOON))
    stored = node.sql(f"SELECT meter, ts = '{NOON}Z' AND seen = ts FROM {table} ORDER BY 1")
    assert stored == [(1, True), (2, True), (3, True)]


@known_issue("pooler-1: until an upgrade is finalized, a pooled client's UTC gives way to the table's zone")
def test_a_pooled_client_in_utc_is_noticed_before_finalizing(make_cluster: Callable[..., Cluster],
                                                             monkeypatch: pytest.MonkeyPatch) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.form()
    table = Meters(cluster[0], BERLIN, view=False, partitions=1).table
    cluster[0].program = None
    cluster[0].restart()
    cluster.await_health()
    monkeypatch.setenv("PGTZ", "UTC")
    with running_pooler(cluster[0]) as pooler, psycopg.connect(pooler, autocommit=True) as client:
        assert ask(client, f"INSERT INTO {table} VALUES (1, '{NOON}')").error in (None, "22007")
    with where_it_shows():
        assert cluster[0].sql(f"SELECT ts FROM {table} WHERE ts <> '{NOON}Z'") == []
