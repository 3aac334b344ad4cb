"""What brings a deleted key back, and what does not."""

from collections.abc import Callable

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import StrictMeters, at
from harness.postgres import ask
from harness.programs import PREVIOUS


@pytest.mark.parametrize("place", ["memory", "disk"])
def test_a_replay_revives_no_deleted_version_over_a_lower_one(shared_cluster: Cluster, place: str) -> None:
    node, table, keys = shared_cluster[0], f"versions_in_{place}", 5000
    node.sql(f"""CREATE TABLE {table} (meter int, ts timestamptz, v int NOT NULL, PRIMARY KEY (meter, ts))
                 WITH (event_time = 'ts', version_column = 'v', partitions = 1)""")

    def feed(version: int) -> list[int]:
        """Gives the versions that are then stored."""
        rows = "meter,ts,v\n" + "".join(f"{meter},{at(0)},{version}\n" for meter in range(keys))
        path = f"/v1/tables/{table}/records?on_error=aside"
        eventually(lambda: node.http(path, rows, {"Content-Type": "text/csv"}).status in (200, 207))
        return [stored for stored, in node.sql(f"SELECT DISTINCT v FROM {table}")]

    insert = f"INSERT INTO {table} SELECT i, '{at(0)}', 1 FROM generate_series(0, {keys - 1}) i"
    assert feed(5) == [5]
    for statement, left in [(f"DELETE FROM {table}", []), (insert, [1]), (f"UPDATE {table} SET v = 2", [2]),
                            (f"DELETE FROM {table}", []), (insert, [1])]:
        node.sql(statement)
        assert feed(5) == left, statement
        if place == "disk":
            node.sql(f"""CALL erase('{table}', '{{"meter": -1}}')""")
            node.sql(f"VACUUM {table}")  # It writes all to files.
        assert feed(4) == left, statement
    assert feed(6) == [6]


def test_restate_saves_a_late_insert_that_followed_the_deletion(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], partitions=1)
    table = meters.table

    def insert(meter: int, kw: int) -> str:
        return f"INSERT INTO {table} VALUES ({meter}, '{at(1)}', {kw})"

    with meters.node.connect() as connection:
        for statement, error in [
                (insert(1, 1), None), (f"CALL seal('{table}', '{at(60)}')", None), (insert(2, 1), "22000"),
                (f"ALTER TABLE {table} SET (allowed_lateness = 'forever')", None),
                (insert(2, 1), None), (f"DELETE FROM {table}", None),
                (f"ALTER TABLE {table} SET (allowed_lateness = '0')", None), (insert(1, 7), "22000"),
                (f"CALL restate('{table}', '{at(0)}', '{at(60)}')", None)]:
            assert ask(connection, statement).error == error, statement
    assert meters.node.sql(f"SELECT meter, kw FROM {meters.view}") == [(1, 7)]
    assert meters.aside("aside_reason || meter") == [("conflict2",), ("deleted1",), ("deleted2",)]


@pytest.mark.slow
def test_the_previous_release_reads_a_deleted_version_beside_a_row(
        make_cluster: Callable[..., Cluster]) -> None:
    """It wrote a version only into the tombstone of a key that had no row."""
    cluster = make_cluster()
    node = cluster[0]
    for each in cluster.nodes:
        each.program = PREVIOUS
    cluster.form()
    node.sql("""CREATE TABLE t (meter int, ts timestamptz, v int NOT NULL, PRIMARY KEY (meter, ts))
                WITH (event_time = 'ts', version_column = 'v', partitions = 3);
                CREATE MATERIALIZED VIEW total AS
                SELECT window_end, sum(v) FROM TUMBLE(t, ts, '1 minute') GROUP BY 1""")
    insert = f"INSERT INTO t SELECT i, '{at(0)}', {{}} FROM generate_series(1, 300) i".format

    def check(version: int) -> None:
        assert node.sql("SELECT v, count(*) FROM t GROUP BY 1") == [(version, 300)]
        assert node.sql("SELECT sum FROM total") == [(300 * version,)]

    def write_to_files() -> None:
        node.sql("""CALL erase('t', '{"meter": -1}')""")
        node.sql("VACUUM t")

    for statement in (insert(50), "DELETE FROM t", insert(1)):
        node.sql(statement)
    for version, is_on_disk in [(2, False), (4, True)]:
        node.program = None
        node.restart()
        cluster.await_health()
        node.await_leading("t", 1)
        node.sql(f"UPDATE t SET v = {version}")
        check(version)
        node.program = PREVIOUS
        node.restart()
        cluster.await_health()
        if is_on_disk:
            write_to_files()
        for sent in (version - 1, version, version + 1):
            node.sql("SET millrace.on_error = aside; " + insert(sent))
            check(max(sent, version))
