"""No local time moves when the nodes behind a running PgBouncer change their release."""

from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.erasure import release_0_5_0
from harness.meters import Meters
from harness.pooler import running_pooler
from harness.postgres import Connection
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
        eventually(lambda: cluster.run("upgrade", "--finalize", "--yes", check=False).returncode == 0)
        node.restart()
        cluster.await_health()
        assert insert(old_pooler) == "INSERT 0 1"


def test_a_pooler_that_has_run_since_0_5_0_moves_no_local_time(make_cluster: Callable[..., Cluster],
                                                               monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("PGTZ", raising=False)
    cluster = release_0_5_0(make_cluster())
    node = cluster[0]
    table = Meters(node, BERLIN, view=False, partitions=1).table
    node.sql(f"ALTER TABLE {table} ADD COLUMN seen timestamptz")
    insert = f"INSERT INTO {table} (meter, ts) VALUES (%s, %s)".encode()

    def connected(pooler: str) -> Connection | None:
        try:
            client = psycopg.connect(pooler, autocommit=True, prepare_threshold=None)
            client.execute("SELECT 1")
            return client
        except psycopg.OperationalError:
            return None  # The pooler has not yet noticed the restart.

    with running_pooler(node) as pooler:
        with psycopg.connect(pooler, autocommit=True) as client:
            client.execute(insert, (1, NOON))
        cluster.program = PROGRAM
        for each in cluster.nodes:
            each.program = None
        cluster.restart()
        later = eventually(lambda: connected(pooler))
        assert later
        with later as client:
            for write in (lambda: client.execute(insert, (2, NOON)),
                          lambda: client.cursor().executemany(insert, [(2, NOON)] * 3),
                          lambda: client.execute(f"INSERT INTO {table} VALUES (2, '{NOON}')".encode()),
                          lambda: client.execute(f"CALL seal('{table}', '{NOON}')".encode()),
                          lambda: client.execute(f"CALL seal('{table}', %s)".encode(), (NOON,)),
                          lambda: copy(client, table, f"2,{NOON},")):
                with pytest.raises(psycopg.DataError, match="in doubt"):
                    write()
            client.execute(insert, (3, f"{NOON}+02"))
        eventually(lambda: "any pooler" in cluster.run("upgrade", "--finalize", check=False, input="").stdout)
    assert "writes layout 7" in cluster.run("upgrade").stdout
    assert node.sql(f"SELECT meter, extract(hour FROM ts)::int FROM {table} ORDER BY 1") == [(1, 10), (3, 10)]


def copy(client: Connection, table: str, row: str) -> None:
    with client.cursor().copy(f"COPY {table} (meter, ts, seen) FROM STDIN CSV".encode()) as rows:
        rows.write(row + "\n")


def test_a_pooled_client_that_connects_in_utc_is_stored_in_utc(shared_cluster: Cluster,
                                                               monkeypatch: pytest.MonkeyPatch) -> None:
    node = shared_cluster[0]
    table = Meters(node, BERLIN, view=False, partitions=1).table
    node.sql(f"ALTER TABLE {table} ADD COLUMN seen timestamptz")
    insert = f"INSERT INTO {table} (meter, ts, seen) VALUES (%s, %s, %s)".encode()
    monkeypatch.setenv("PGTZ", "UTC")
    with (running_pooler(node) as pooler,
          psycopg.connect(pooler, autocommit=True, prepare_threshold=None) as client):
        client.execute(insert, (1, NOON, NOON))
        with psycopg.connect(pooler, autocommit=True) as other:
            other.execute("SET TimeZone = 'Asia/Tokyo'")
        copy(client, table, f"2,{NOON},{NOON}")
        monkeypatch.delenv("PGTZ")
        with psycopg.connect(pooler, autocommit=True) as without_zone:
            without_zone.execute(insert, (3, NOON, NOON))
        client.execute(insert, (4, NOON, NOON))
    stored = node.sql(f"SELECT meter, extract(hour FROM ts)::int, seen = ts FROM {table} ORDER BY 1")
    assert stored == [(1, 12, True), (2, 12, True), (3, 10, True), (4, 12, True)]
