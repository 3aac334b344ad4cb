"""Other files have left every node less disk than it keeps in reserve, and records are due to expire."""

from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.erasure import KEPT, Customers, record
from harness.files import files_under
from harness.meters import Meters, StrictMeters, reading
from harness.shims import form_with_shims, set_shims


def component_files(node: Node) -> set[Path]:
    return files_under(node.data, "**/*.component")


@pytest.fixture
def full(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster()
    form_with_shims(cluster)
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 4, retention = '8 seconds')""")
    cluster[0].sql("INSERT INTO t SELECT generate_series(1, 100), now()")
    set_shims(cluster.nodes, "free_bytes", 100 << 20)
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes))
    return cluster


def test_a_backup_goes_on(full: Cluster, tmp_path: Path) -> None:
    eventually(lambda: full[0].sql("SELECT now() - max(ts) < '3 seconds' FROM t") != [(True,)])
    full.run("backup", tmp_path / "backup")


@pytest.fixture
def outrun(make_cluster: Callable[..., Cluster]) -> Cluster:
    """The table's clock has room, and has moved the watermark past what the full partitions have logged."""
    cluster = make_cluster(6)
    for node in cluster.nodes:
        node.environment["SHIM_NO_RESERVE"] = "1"   # Or they would go on logging seals.
    form_with_shims(cluster)
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 4, lateness = '1 second', idle_advance = '1 second')""")
    node.sql("INSERT INTO t SELECT generate_series(1, 100), now(); CALL seal('t', now())")
    node.sql("""CREATE MATERIALIZED VIEW v AS
                SELECT window_end, count(*) FROM HOP(t, ts, '1 second', '10 minutes') GROUP BY 1""")
    cluster.await_health()
    with_clock = node.sql("SELECT node FROM millrace.replicas WHERE partition_id = 0")
    others = [each for each in cluster.nodes if (each.address,) not in with_clock]
    set_shims(others, "free_bytes", 1 << 20)
    eventually(lambda: all(each.metric("millrace_log_full") for each in others))
    [(filled,)] = node.sql("SELECT now()")
    eventually(lambda: node.sql(f"SELECT 1 FROM millrace.tables WHERE watermark > '{filled}'"))
    return cluster


def test_a_backup_goes_on_while_the_watermark_runs_ahead_of_full_partitions(outrun: Cluster,
                                                                            tmp_path: Path) -> None:
    assert "100 records" in outrun.run("backup", tmp_path / "backup").stdout


def test_a_view_is_read_while_the_watermark_runs_ahead_of_full_partitions(outrun: Cluster) -> None:
    [(now,)] = outrun[0].sql("SELECT now()")
    eventually(lambda: outrun[0].sql(f"SELECT 1 FROM millrace.tables WHERE watermark > '{now}'"))
    newest = f"""SELECT count, window_status FROM v WHERE window_end <= '{now}'
                 ORDER BY window_end DESC LIMIT 1"""
    assert outrun[0].sql(newest, options="-c statement_timeout=20s") == [(100, "provisional")]


def test_retention_goes_on(full: Cluster) -> None:
    eventually(lambda: full[0].sql("SELECT count(*) FROM t") == [(0,)], 15)


def test_a_restatement_is_refused_until_there_is_room(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    meters = StrictMeters(cluster[0])
    meters.save(reading(1, 1))
    cluster[0].sql(f"CALL seal('{meters.table}', now())")
    eventually(meters.finals)   # Until then, the record might be saved.
    eventually(lambda: meters.send(reading(2, 1)).json().get("aside"))

    def is_refused(until: str) -> bool:
        try:
            cluster[0].sql(f"CALL restate('{meters.table}', to_timestamp(0), {until})")
        except psycopg.errors.CannotConnectNow as error:
            assert "too full for a restatement" in str(error)
            return True
        return False

    set_shims(cluster.nodes, "free_bytes", 200 << 20)
    eventually(lambda: is_refused("to_timestamp(1)"))
    with cluster[0].connect(autocommit=False) as connection:
        with pytest.raises(psycopg.errors.CannotConnectNow):
            connection.execute(f"CALL restate('{meters.table}', to_timestamp(0), to_timestamp(1))".encode())
        connection.rollback()
    assert cluster[0].sql(f"SELECT window_status FROM {meters.view}") == [("final",)]
    set_shims(cluster.nodes, "free_bytes", 100 << 30)
    eventually(lambda: not is_refused("now()"))
    assert cluster[0].sql(f"SELECT window_status FROM {meters.view}") == [("restated",)] * 2


def store(cluster: Cluster, time: str) -> None:
    """Enough records that every node writes them to a file at once."""
    before = [component_files(node) for node in cluster.nodes if not node.metric("millrace_log_full")]
    cluster[0].sql(f"INSERT INTO t SELECT id, {time}, sqrt(id) FROM generate_series(1, 300000) id")
    cluster[0].sql(f"CALL seal('t', {time} + interval '1 minute')")
    eventually(lambda: all(component_files(node) - files for node, files in zip(cluster.nodes, before)))


@pytest.mark.parametrize("full_nodes, free_bytes", [(3, 10 << 20), (2, 10 << 20), (1, 4096)])
@pytest.mark.slow
def test_retention_frees_each_full_disk(make_cluster: Callable[..., Cluster], full_nodes: int,
                                        free_bytes: int) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, x float8, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 1, retention = '1 day')""")
    store(cluster, "now() - interval '5 hours'")
    old = set.union(*map(component_files, cluster.nodes))
    set_shims(cluster.nodes[-full_nodes:], "free_bytes", free_bytes)
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes[-full_nodes:]))
    if full_nodes == 1:
        store(cluster, "now() - interval '2 minutes'")   # The full node cannot copy these.
    cluster[0].sql("ALTER TABLE t SET (retention = '1 hour')")
    eventually(lambda: not any(file.exists() for file in old), 60)


def test_a_window_turns_final(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    meters = Meters(cluster[0])
    meters.save(reading(1, 1))
    set_shims(cluster.nodes, "free_bytes", 100 << 20)
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes))
    cluster[0].sql(f"CALL seal('{meters.table}', now())")
    eventually(lambda: cluster[0].sql(f"SELECT window_status FROM {meters.view}") == [("final",)])


def test_log_full_is_set_as_soon_as_writes_are_held_back(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    set_shims(cluster.nodes, "free_bytes", 250 << 20)
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes))


def test_a_new_view_can_be_read(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    meters = Meters(cluster[0])
    meters.save(reading(1, 1))
    set_shims(cluster.nodes, "free_bytes", 100 << 20)
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes))
    cluster[0].sql(f"""CREATE MATERIALIZED VIEW later AS
                       SELECT window_end, count(*) FROM TUMBLE({meters.table}, ts, '1 hour') GROUP BY 1""")
    assert cluster[0].sql("SELECT count FROM later", options="-c statement_timeout=10s") == [(1,)]


def test_an_erasure_is_refused_until_there_is_room(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    customers = Customers(cluster[0])
    customers.send([record(1, 0)])
    customers.view("each", "count(*) AS n", "meter", KEPT)

    def is_refused() -> bool:
        try:
            cluster[0].sql(f"""CALL erase('{customers.table}', '{{"meter": "gone"}}')""",
                           options="-c statement_timeout=30s")
        except psycopg.errors.CannotConnectNow as error:
            return "too full for an erasure" in str(error)
        return False

    set_shims(cluster.nodes, "free_bytes", 200 << 20)
    eventually(lambda: all(node.metric("millrace_disk_free_bytes") <= 200 << 20 for node in cluster.nodes))
    eventually(is_refused)
    set_shims(cluster.nodes, "free_bytes", 100 << 30)
    eventually(lambda: not is_refused() and customers.states())
