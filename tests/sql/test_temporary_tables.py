"""A temporary table is its session's alone, and the cluster keeps nothing of it."""

from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import files_with, meter, traces
from harness.meters import Meters, at, reading


def test_no_other_session_or_file_has_it(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    listed = """SELECT nspname, relpersistence, table_type
                FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
                JOIN information_schema.tables ON table_name = relname WHERE relname = 'scratchpad'"""
    with node.connect() as session:
        session.execute("CREATE TEMP TABLE scratchpad (word text)")
        with session.cursor().copy("COPY scratchpad FROM STDIN") as copy:
            copy.write_row((meter(1),))
        with session.transaction():
            session.execute("INSERT INTO scratchpad VALUES (%s)", (meter(2),))
            session.execute("CREATE TABLE copied AS SELECT * FROM scratchpad OFFSET 1")
        assert session.execute(listed).fetchall() == [("pg_temp", "t", "LOCAL TEMPORARY")]
        assert node.sql(listed) == [] and node.sql("TABLE copied") == [(meter(2),)]
        with pytest.raises(psycopg.errors.UndefinedTable):
            node.sql("TABLE pg_temp.scratchpad")
        cluster.run("backup", tmp_path / "backup")
        assert "scratchpad" not in cluster.run("schema").stdout
        assert [bool(traces(number, cluster)) for number in (1, 2)] == [False, True]
        assert [bool(files_with(number, [tmp_path / "backup"])) for number in (1, 2)] == [False, True]
        session.execute("DISCARD ALL")
        assert session.execute(listed).fetchall() == []


@pytest.mark.parametrize("statement", [
    "CREATE VIEW v AS TABLE own", "CREATE VIEW v AS SELECT 1 WHERE EXISTS (TABLE own)",
    "CREATE TEMP VIEW v AS SELECT 1", "CREATE VIEW pg_temp.v AS SELECT 1", "DROP SCHEMA pg_temp CASCADE",
    "ALTER SCHEMA pg_temp RENAME TO other", "CREATE POLICY p ON own USING (true)",
    "CREATE TEMP TABLE s (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts')"])
def test_nothing_that_lasts_can_refer_to_it(shared_cluster: Cluster, statement: str) -> None:
    with shared_cluster[0].connect() as session:
        session.execute("CREATE TEMP TABLE own (n int)")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            session.execute(statement.encode())
        session.execute("TABLE own")


def test_it_takes_create_on_a_schema_and_gives_no_other_right(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node)
    meters.save(reading(1, 0), reading(2, 0), feed="north", progress=at(10))
    node.sql(f"""CREATE USER root PASSWORD 'root'; CREATE USER ann PASSWORD 'ann'; CREATE SCHEMA work;
                 GRANT SELECT ON {meters.view} TO ann""")
    with node.connect(user="ann", password="ann") as ann:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute("CREATE TEMP TABLE wanted (meter int)")
        node.sql("GRANT CREATE ON SCHEMA work TO ann", user="root", password="root")
        ann.execute("CREATE TEMP TABLE wanted AS SELECT 2 AS meter")
        ann.execute("UPDATE wanted SET meter = 1; ALTER TABLE wanted ADD COLUMN note text")
        followed = f"""SELECT meter FROM subscribe('{meters.view}', emit => 'final', since => '{at(0)}')
                       JOIN wanted USING (meter) LIMIT 1"""
        assert ann.execute(followed.encode()).fetchall() == [(1,)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute(f"CREATE TEMP TABLE stolen AS TABLE {meters.table}".encode())
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            ann.execute("GRANT SELECT ON wanted TO root")
        ann.execute("DROP TABLE wanted")
    logged = "SELECT action FROM millrace.audit_log WHERE object = 'pg_temp.wanted' AND outcome = 'ok'"
    assert ("CREATE TABLE",) in node.sql(logged, user="root", password="root")


def test_its_memory_is_bounded_and_returns_with_the_session(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, arguments=("--memory", "512MB"))
    cluster.form()
    node = cluster[0]
    rows = "AS SELECT rpad(i::text, 10000, 'x') FROM generate_series(1, {}) i"
    with node.connect() as first, node.connect() as second:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            first.execute(f"CREATE TEMP TABLE large {rows.format(4000)}".encode())
        with pytest.raises(psycopg.errors.OutOfMemory, match="temporary tables"):
            for number in range(20):
                session = (first, second)[number % 2]
                session.execute(f"CREATE TEMP TABLE t{number} {rows.format(1000)}".encode())
        assert first.execute("SELECT count(*) FROM t0").fetchall() == [(1000,)]
    eventually(lambda: node.metric("millrace_session_bytes") < 1 << 20)


@pytest.mark.parametrize("kind", ["TEMP", ""])
def test_cursors_count_the_rows_that_they_keep(make_cluster: Callable[..., Cluster], kind: str) -> None:
    cluster = make_cluster(3, arguments=("--memory", "128MB"))
    cluster.form()
    fill = "INSERT INTO t SELECT rpad(i::text, 10000, 'x') FROM generate_series(1, 200) i"
    with cluster[0].connect() as session:
        session.execute(f"CREATE {kind} TABLE t (word text); {fill}".encode())
        # Those of one version of the table share its rows.
        for number in range(30):
            session.execute(f"DECLARE same{number} CURSOR WITH HOLD FOR TABLE t".encode())
        with pytest.raises(psycopg.errors.OutOfMemory, match="cursors"):
            for number in range(30):
                session.execute(f"TRUNCATE t; {fill}".encode())
                session.execute(f"DECLARE other{number} CURSOR WITH HOLD FOR TABLE t".encode())
        assert session.execute("MOVE ALL IN same0").rowcount == 200
        session.execute("CLOSE ALL; DROP TABLE t")
        eventually(lambda: cluster[0].metric("millrace_session_bytes") < 1 << 20)
