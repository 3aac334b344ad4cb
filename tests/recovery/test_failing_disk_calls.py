"""Each kind of disk call fails in turn. Only a device that fails under the log may stop a node."""

import shutil
from collections.abc import Callable
from contextlib import suppress

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import at

KINDS = ["open", "list", "stat", "statvfs", "mkdir", "rename", "remove", "read", "write"]


def fill(node: Node, table: str) -> None:
    """Makes every kind of replica and tree."""
    node.sql(f"""CREATE TABLE {table} (id int, ts timestamptz, PRIMARY KEY (id, ts))
                 WITH (event_time = 'ts', partitions = 3)""")
    node.sql(f"""CREATE TABLE {table}_rates (id int, since timestamptz, rate int, PRIMARY KEY (id, since))
                 WITH (valid_from = 'since', colocate_with = '{table}')""")
    node.sql(f"INSERT INTO {table}_rates SELECT g, '2000-01-01Z', 2 FROM generate_series(1, 100) g")
    node.sql(f"""CREATE MATERIALIZED VIEW {table}_costs WITH (retention = 'forever') AS
                 SELECT window_end, sum(rate) AS cost FROM TUMBLE({table}, ts, '1 minute') r
                 JOIN AS_OF({table}_rates, r.ts) d ON d.id = r.id GROUP BY 1""")
    node.sql(f"INSERT INTO {table} SELECT g, '{at(0)}' FROM generate_series(1, 100) g")
    node.sql(f"CALL seal('{table}', '{at(60)}')")


def check(node: Node, table: str, records: int) -> None:
    assert node.sql(f"SELECT count(*) FROM {table}") == [(records,)]
    assert node.sql(f"SELECT cost FROM {table}_costs WHERE window_status <> 'open'") == [(2 * records,)]


@pytest.mark.slow
@pytest.mark.parametrize("kind", KINDS)
def test_the_node_stays_up_and_gets_over_it(make_cluster: Callable[..., Cluster], kind: str) -> None:
    cluster = make_cluster()
    victim, other = cluster[0], cluster[1]
    failing, failed = cluster.directory / "failing", cluster.directory / "failed"
    victim.environment |= {"LD_PRELOAD": str(cluster.compile_library("failing_calls.c")),
                           "FAILING_DATA": str(victim.data.resolve()),
                           "FAILING_CALLS": str(failing), "FAILED_CALLS": str(failed)}
    cluster.form()
    fill(other, "old")
    fill(other, "dropped")
    other.sql("""CALL erase('old', '{"id": 1}')""")
    other.sql("VACUUM old")
    other.sql("""CALL erase('old', '{"id": 2}')""")
    cluster.await_health()

    failing.symlink_to(kind)
    fill(other, "new")
    other.sql("DROP TABLE dropped CASCADE")
    # This flushes, merges, and starts a segment of the log. It may fail with the disk.
    with suppress(psycopg.OperationalError), other.connect() as session:
        session.execute("SET statement_timeout = '4s'")
        session.execute("VACUUM old")

    def has_failed() -> bool:
        # Only this reads a file. Each segment comes from the first node to offer its longest copy, so the
        # victim is passed over while it lags.
        with suppress(psycopg.OperationalError):
            victim.sql("SELECT count(*) FROM millrace.audit_log")
        return failed.stat().st_size > 0

    eventually(has_failed, 20)
    failing.unlink()

    victim.assert_alive()
    cluster.await_health()
    other.sql("VACUUM old")
    other.kill()
    check(victim, "old", 98)
    check(victim, "new", 100)


def test_a_node_outlives_the_deletion_of_its_log_segments(cluster: Cluster) -> None:
    victim = cluster[0]
    fill(victim, "r")
    for segment in (victim.data / "log").iterdir():
        shutil.move(segment, cluster.directory)
    victim.sql("""CALL erase('r', '{"id": 1}')""")
    victim.sql("VACUUM r")
    check(victim, "r", 99)
    victim.restart()
    cluster.await_health()
    check(victim, "r", 99)
