"""Views with a retention of their own, whose windows outlive the table's records."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from itertools import islice
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, StrictMeters, at, next_with, reading, subscribe

TUMBLE = "TUMBLE({table}, ts, INTERVAL '10 seconds')"
PANELESS = """SELECT window_end, count(*) FILTER (WHERE ts >= window_start) AS n
              FROM TUMBLE({}, ts, '10 seconds') GROUP BY 1"""


def create_rollup(meters: Meters, having: str = "") -> None:
    meters.node.sql(f"CREATE MATERIALIZED VIEW {meters.view} WITH (retention = '5 years') "
                    f"AS {meters.select(TUMBLE)} {having}")


def rows(node: Node, view: str, **login: Any) -> list[tuple[Any, ...]]:
    return node.sql(f"SELECT * FROM {view} ORDER BY window_end, meter", **login)


def expire_records(meters: Meters) -> None:
    meters.node.sql(f"CALL seal('{meters.table}', now())")
    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '2 seconds')")


@pytest.mark.slow
def test_windows_outlive_records_nodes_disks_and_the_cluster(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    node = cluster[0]
    meters = StrictMeters(node, view=False)
    create_rollup(meters, "HAVING sum(kw) > 0")
    # The last window is saved in pages.
    large = "".join(f"{meter},{at(35)},{meter % 1000 + 1}\n" for meter in range(60_000))
    assert meters.send(reading(1, 1), reading(2, 2), reading(1, 11), reading(1, 21)).status == 200
    assert meters.post("meter,ts,kw\n" + large, "text/csv").status == 200
    node.sql(f"CALL seal('{meters.table}', '{at(40)}')")
    eventually(lambda: node.sql("SELECT saved_through = final_through FROM millrace.views") == [(True,)])
    with subscribe(node, view=meters.view, since=at(0)) as messages:
        cursor = next_with(messages, status="final")["cursor"]

    # One window loses a group, and another its only one.
    meters.send(reading(2, 3, -1), reading(1, 12, -1), reading(7, 22))
    node.sql(f"CALL restate('{meters.table}', '{at(0)}', '{at(30)}')")
    cluster[1].kill()
    expected = rows(node, meters.view)
    assert [(row[2], row[-1]) for row in expected[:4]] == [
        (1, "restated"), (1, "restated"), (7, "restated"), (0, "final")]
    expire_records(meters)
    eventually(lambda: meters.count() == 0, 120)
    assert rows(node, meters.view) == expected

    cluster[1].start()
    for each in cluster.nodes:
        cluster.await_health()
        each.wipe()
        each.start()
    cluster.await_health()
    cluster.restart()
    assert rows(cluster[2], meters.view) == expected
    with subscribe(cluster[1], view=meters.view, after=cursor) as messages:
        first = next_with(messages, type="window")
        assert (first["window_end"], first["status"], len(first["rows"])) == (at(10), "restated", 1)
        assert len(next_with(messages, window_end=at(30))["rows"]) == 2

    # A window that is still whole comes back from its records.
    node.sql(f"ALTER TABLE {meters.table} SET (retention = '1 day')")
    node.sql(f"INSERT INTO {meters.table} (meter, ts, kw) VALUES (9, now(), 9)")
    cluster.run("backup", tmp_path / "backup")
    target = make_cluster()
    target.form()
    target.run("restore", tmp_path / "backup")
    restored = rows(target[0], meters.view)
    assert restored[:-1] == expected and restored[-1][2:4] == (9, 9)
    assert target[0].sql("SELECT retention FROM millrace.views") == [(timedelta(days=5 * 366),)]
    with subscribe(target[0], view=meters.view, since=at(-3600)) as messages:
        assert next_with(messages, type="window")["window_end"] == at(10)
        assert next_with(messages, type="window")["window_end"] == at(30)


@pytest.mark.parametrize("partition, stop, go_on", [(0, Node.kill, Node.start), (1, Node.pause, Node.resume)])
@pytest.mark.slow
def test_saved_windows_follow_an_accepted_loss(make_cluster: Callable[..., Cluster], partition: int,
                                               stop: Callable[..., None], go_on: Callable[..., None]) -> None:
    """The saved windows are lost with partition 1, whose survivor knows that it has the first records."""
    cluster = make_cluster(6)
    cluster.form()
    meters = StrictMeters(cluster[0], partitions=2)
    cluster.await_health()
    held = cluster[0].sql(f"SELECT node FROM millrace.replicas WHERE partition_id = {partition}")
    behind, *wiped = (node for node in cluster.nodes if (node.address,) in held)
    meters.node = next(node for node in cluster.nodes if (node.address,) not in held)

    def close_windows(numbers: range) -> None:
        """Each has one record, so a loss leaves some with none."""
        records = [reading(number, 10 * number) for number in numbers]
        eventually(lambda: meters.send(*records, feed="north", progress=at(10 * numbers.stop)).status == 200)

    close_windows(range(10))
    eventually(lambda: len(meters.finals()) == 10)
    cluster.await_health()
    stop(behind)
    close_windows(range(10, 30))
    meters.node.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = '1 year')")
    eventually(lambda: meters.node.sql(f"SELECT 1 FROM millrace.views WHERE saved_through = '{at(300)}'"))
    for node in wiped:
        node.wipe()
    go_on(behind)
    cluster.recover()

    kept = meters.node.sql(f"{meters.select(TUMBLE)} ORDER BY 2")
    assert kept and (len(kept) < 30 or stop is Node.pause)
    expire_records(meters)
    eventually(lambda: meters.count() == 0, 120)
    assert [row[:-1] for row in rows(meters.node, meters.view)] == kept


def test_a_read_that_waits_across_an_accepted_loss_has_every_whole_window(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], partitions=2)
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 1")
    behind, *wiped = (node for node in cluster.nodes if (node.address,) in held)
    node = meters.node = next(node for node in cluster.nodes if (node.address,) not in held)
    meters.save(*(reading(0, 10 * window) for window in range(40)), progress=at(400))
    eventually(lambda: len(meters.finals()) == 40)
    cluster.await_health()
    behind.pause()
    node.sql(f"CREATE MATERIALIZED VIEW r WITH (retention = 'forever') AS {PANELESS.format(meters.table)}")
    eventually(lambda: node.sql(f"SELECT 1 FROM millrace.views WHERE saved_through = '{at(400)}'"))
    for each in wiped:
        each.wipe()
    behind.resume()

    def count() -> int | None:
        with suppress(psycopg.errors.CannotConnectNow):
            return int(node.sql(f"SELECT count(*) FROM r WHERE window_end <= '{at(400)}'")[0][0])
        return None

    with ThreadPoolExecutor(32) as pool:
        recovery, reads = pool.submit(cluster.recover), []
        while not wait([recovery], 0.5).done:
            reads.append(pool.submit(count))
        recovery.result()
    records = meters.count()
    assert all(windows is None or windows >= records for windows in [read.result() for read in reads])


def test_a_restored_rollup_has_as_many_partitions_as_before(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    create_rollup(Meters(cluster[0], view=False))
    cluster.run("backup", tmp_path / "backup")
    target = make_cluster()
    target.form()
    target.run("restore", tmp_path / "backup")
    counts = "SELECT table_name, partitions FROM millrace.tables ORDER BY 1"
    assert target[0].sql(counts) == cluster[0].sql(counts)


def test_a_window_that_was_never_saved_refuses_no_record_after_a_restore(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    node = cluster[0]
    today = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0)
    end = today - timedelta(days=1)
    node.sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts')")
    resend = f"INSERT INTO t VALUES (2, '{end - timedelta(hours=1)}')"
    node.sql(f"INSERT INTO t VALUES (1, now() - interval '7 days 1 second'); {resend}")
    node.sql("ALTER TABLE t SET (retention = '7 days')")
    eventually(lambda: node.sql("SELECT retained_from FROM millrace.tables")[0][0])
    offset = int(end.timestamp()) // 86400 % 10
    node.sql(f"""CREATE MATERIALIZED VIEW v WITH (retention = '5 years') AS SELECT window_end, count(*)
                 FROM TUMBLE(t, ts, '10 days', "offset" => interval '{offset} days') GROUP BY 1""")
    node.sql("CALL seal('t', now())")
    cluster.run("backup", tmp_path / "backup")
    target = make_cluster()
    target.form()
    target.run("restore", tmp_path / "backup")
    eventually(lambda: target[0].sql(f"SELECT 1 FROM millrace.views WHERE saved_through >= '{end}'"))

    target[0].sql(f"INSERT INTO t VALUES (3, '{end - timedelta(hours=2)}')")
    target[0].sql(resend)
    assert target[0].sql("SELECT id FROM t ORDER BY id") == [(2,), (3,)]
    assert target[0].sql("SELECT * FROM v") == []


@pytest.mark.slow
def test_a_saved_window_without_rows_still_refuses_records_after_a_restore(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    node = cluster[0]
    end = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0) - timedelta(days=11)
    offset = int(end.timestamp()) // 86400 % 10
    node.sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 2, allowed_lateness = '0')""")
    node.sql(f"""CREATE MATERIALIZED VIEW v WITH (retention = '5 years') AS SELECT window_end, count(*)
                 FROM TUMBLE(t, ts, '10 days', "offset" => interval '{offset} days')
                 WHERE id < 0 GROUP BY 1""")
    node.sql("INSERT INTO t SELECT 1, now() - g * interval '1 hour' FROM generate_series(1, 720) g")
    node.sql("CALL seal('t', now())")
    node.sql("ALTER TABLE t SET (retention = '7 days')")
    eventually(lambda: node.sql(f"SELECT min(ts) > '{end - timedelta(days=9)}' FROM t") == [(True,)], 120)
    cluster.run("backup", tmp_path / "backup")
    target = make_cluster()
    target.form()
    target.run("restore", tmp_path / "backup")
    eventually(lambda: target[0].sql(f"SELECT 1 FROM millrace.views WHERE saved_through >= '{end}'"))
    target[0].sql("ALTER TABLE t SET (retention = '90 days')")

    def refusal_at(time: datetime) -> str:
        with pytest.raises(psycopg.DataError) as refusal:
            target[0].sql(f"INSERT INTO t VALUES (1, '{time}')")
        return str(refusal.value)

    eventually(lambda: "1 late" in refusal_at(end + timedelta(hours=2)))
    assert "1 expired" in refusal_at(end - timedelta(hours=2))


@pytest.mark.slow
def test_a_retention_is_given_changed_and_taken_with_its_view(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node)
    meters.create_view("other", TUMBLE)
    node.sql("CREATE MATERIALIZED VIEW failing WITH (retention = '1 day') AS SELECT 1 / (count(*) - 1) "
             f"FROM {TUMBLE.format(table=meters.table)} GROUP BY window_end")
    meters.send(reading(1, 1), reading(1, 11))
    for view in meters.view, "other":
        node.sql(f"ALTER MATERIALIZED VIEW {view} SET (retention = '1 day')")
    expire_records(meters)
    expected = rows(node, "other")
    eventually(lambda: meters.count() == 0, 120)
    assert rows(node, meters.view) == expected and len(expected) == 2
    with pytest.raises(psycopg.errors.DivisionByZero):
        node.sql("SELECT * FROM failing")
    node.sql("DROP MATERIALIZED VIEW failing")

    def saved() -> list[tuple[Any, ...]]:
        return node.sql("SELECT table_name, retention FROM millrace.tables WHERE saved_windows_of <> ''")

    node.sql(f"ALTER VIEW {meters.view} RENAME TO kept; ALTER VIEW kept SET (retention = 'forever')")
    assert saved() == [("kept (saved windows)", None), ("other (saved windows)", timedelta(days=1))]
    assert rows(cluster[1], "kept") == expected
    for statement in ("SELECT * FROM {}", "INSERT INTO {} VALUES (0)", "DROP TABLE {}",
                      "ALTER TABLE {} SET (retention = '1 second')", "CALL seal({!r}, now())"):
        name = "kept (saved windows)"
        with pytest.raises((psycopg.errors.WrongObjectType, psycopg.errors.UndefinedTable)):
            node.sql(statement.format(name if "CALL" in statement else f'"{name}"'))

    node.sql("ALTER MATERIALIZED VIEW other SET (retention = '1 minute')")
    eventually(lambda: rows(node, "other") == [])
    node.sql("ALTER MATERIALIZED VIEW kept RESET (retention)")
    assert rows(node, "kept") == []
    node.sql("DROP MATERIALIZED VIEW other")
    assert saved() == []


@pytest.mark.slow
def test_a_top_keeps_its_order_and_cannot_be_replaced(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node, view=False)
    create = ("CREATE OR REPLACE MATERIALIZED VIEW top WITH (retention = '1 year') AS "
              f"SELECT sum(kw) FROM TUMBLE({meters.table}, ts, '1 second') "
              "GROUP BY window_end, meter ORDER BY 1 DESC LIMIT ")
    for _ in range(2):
        node.sql(create + "90000")
    with pytest.raises(psycopg.errors.InvalidTableDefinition, match="saved windows"):
        node.sql(create + "10")
    node.sql(f"INSERT INTO {meters.table} (meter, ts, kw) "
             f"SELECT m, '{at(0)}', m FROM generate_series(1, 100000) m")
    expire_records(meters)
    eventually(lambda: meters.count() == 0, 120)
    assert node.sql("SELECT sum FROM top") == [(kw,) for kw in range(100_000, 10_000, -1)]


def test_only_an_administrator_of_the_table_decides_on_retention(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node)
    root, ann = {"user": "root", "password": "his"}, {"user": "ann", "password": "hers"}
    node.sql("CREATE USER root PASSWORD 'his'")
    node.sql(f"CREATE USER ann PASSWORD 'hers'; GRANT SELECT ON {meters.table} TO ann", **root)
    select = meters.select(TUMBLE)
    node.sql(f"CREATE MATERIALIZED VIEW hers AS {select}", **ann)
    node.sql("ALTER MATERIALIZED VIEW hers SET (retention = '1 month')", **root)
    for statement in (f"CREATE MATERIALIZED VIEW another WITH (retention = '1 year') AS {select}",
                      "ALTER MATERIALIZED VIEW hers SET (retention = '1 hour')",
                      "ALTER MATERIALIZED VIEW hers RESET (retention)"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            node.sql(statement, **ann)
    assert node.sql("SELECT max(retention) FROM millrace.views", **ann) == [(timedelta(days=31),)]


def test_a_transaction_creates_a_table_with_its_rollups_and_records(cluster: Cluster) -> None:
    view = ("CREATE MATERIALIZED VIEW {} WITH (retention = '1 year') AS SELECT window_end, count(*) "
            "FROM TUMBLE(t, ts, INTERVAL '1 minute') GROUP BY window_end")
    with cluster[0].connect(autocommit=False) as connection:
        for statement in ("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts')",
                          view.format("a"), view.format("b"), f"INSERT INTO t VALUES ('{at(1)}')",
                          "ALTER VIEW b SET (retention = '2 days')", "DROP VIEW a", view.format("a")):
            connection.execute(statement.encode())
    assert cluster[1].sql("SELECT view_name, retention FROM millrace.views") == [
        ("a", timedelta(days=366)), ("b", timedelta(days=2))]
    cluster[0].sql("DROP TABLE t CASCADE")
    assert cluster[0].sql("SELECT * FROM millrace.tables") == []


def test_a_paged_window_that_fails_is_saved_as_failed(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "4GiB"])
    cluster.form()
    node = cluster[0]
    node.sql("""CREATE TABLE w (k text, ts timestamptz, PRIMARY KEY (k, ts))
                WITH (event_time = 'ts', partitions = 4)""")
    node.sql("""CREATE MATERIALIZED VIEW r WITH (retention = 'forever') AS
                SELECT window_end, k, 1 / (place - 1) AS x
                FROM (SELECT window_end, k,
                             row_number() OVER (PARTITION BY window_end, k ORDER BY count(*)) AS place
                      FROM TUMBLE(w, ts, '1 minute') GROUP BY 1, 2) ranked WHERE place <= 1""")
    node.sql("CALL open_feed('w', 'hold')")
    node.sql("""INSERT INTO w SELECT i || repeat('x', 400), '2026-01-05 10:00:30Z'
                FROM generate_series(1, 200000) i""")
    node.sql("CALL seal('w', '2026-01-05 10:01Z')")
    eventually(lambda: node.sql("SELECT saved_through >= '2026-01-05 10:01Z' FROM millrace.views")[0][0])
    node.sql("CALL seal('w', '2026-01-05 13:00Z')")

    def is_read_as_saved() -> bool:
        with pytest.raises(psycopg.errors.DivisionByZero):
            node.sql("SELECT count(*) FROM r")
        return node.metric("millrace_window_saved_reads_total") > 0

    eventually(is_read_as_saved)


def small_node_with_many_keys(make_cluster: Callable[..., Cluster]) -> Node:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    node = cluster[0]
    node.sql("CREATE TABLE w (k bigint, ts timestamptz, PRIMARY KEY (k, ts)) WITH (event_time = 'ts')")
    node.sql("INSERT INTO w SELECT generate_series(1, 1500000), '2026-01-05 10:00:30Z'")
    node.sql("CALL seal('w', '2026-01-05 13:00Z')")
    return node


def test_a_top_with_more_ties_than_fit_a_node_is_saved(make_cluster: Callable[..., Cluster]) -> None:
    node = small_node_with_many_keys(make_cluster)
    node.sql("""CREATE MATERIALIZED VIEW r WITH (retention = 'forever') AS
                SELECT * FROM (SELECT window_end, k, count(*) AS n,
                                      rank() OVER (PARTITION BY window_end ORDER BY count(*)) AS place
                               FROM TUMBLE(w, ts, '1 minute') GROUP BY 1, 2) ranked WHERE place <= 1""")
    eventually(lambda: node.sql("SELECT saved_through FROM millrace.views")[0][0], 120)
    assert node.sql("SELECT count(*), sum(k), max(place) FROM r") == [(1_500_000, 750_000 * 1_500_001, 1)]


def test_a_rollup_can_be_revised_more_often(cluster: Cluster) -> None:
    meters = Meters(cluster[0], view=False)

    def define(revise_every: str) -> None:
        meters.node.sql(f"""CREATE OR REPLACE MATERIALIZED VIEW {meters.view}
                            WITH (retention = 'forever', revise_every = '{revise_every}')
                            AS {meters.select(TUMBLE)}""")

    define("1 hour")
    meters.save(reading(1, 1), progress=at(10))
    eventually(lambda: meters.node.sql("SELECT saved_through FROM millrace.views")[0][0])
    define("100 ms")
    assert meters.node.sql("SELECT saved_through IS NOT NULL FROM millrace.views") == [(True,)]
    with subscribe(cluster[1], view=meters.view) as messages:
        for meter in 1, 2, 3:
            meters.save(reading(meter, 11))
            assert [row["meter"] for row in next_with(messages, status="provisional")["rows"]] == [meter]


def test_a_large_window_of_one_instant_is_saved(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    node = cluster[0]
    node.sql("""CREATE TABLE t (id bigint, ts timestamptz, site text, f float8, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 6)""")
    node.sql("""INSERT INTO t SELECT i, '2026-01-05 10:00Z', 'site' || i % 1000, -i
                FROM generate_series(1, 1500000) i""")
    node.sql("CALL seal('t', '2026-01-05 13:00Z')")
    node.sql("""CREATE MATERIALIZED VIEW r WITH (retention = 'forever') AS
                SELECT window_end, site, f, id, count(*), sum(id), avg(id)
                FROM TUMBLE(t, ts, '1 hour') GROUP BY 1, 2, 3, 4""")
    eventually(lambda: node.sql("SELECT saved_through FROM millrace.views")[0][0], 180)
    assert node.sql("SELECT count(*), sum(id) FROM r") == [(1_500_000, 750_000 * 1_500_001)]


def test_ranks_run_on_across_the_parts_of_a_large_top(make_cluster: Callable[..., Cluster]) -> None:
    node = small_node_with_many_keys(make_cluster)
    node.sql("""CREATE MATERIALIZED VIEW r WITH (retention = 'forever') AS
                SELECT * FROM (SELECT window_end, k,
                                      rank() OVER (PARTITION BY window_end, k % 3 ORDER BY k % 5 DESC) AS p
                               FROM TUMBLE(w, ts, '1 minute') GROUP BY 1, 2) ranked WHERE p <= 350000""")
    eventually(lambda: node.sql("SELECT saved_through FROM millrace.views")[0][0], 120)
    assert node.sql("SELECT k % 3, p, k % 5, count(*) FROM r GROUP BY 1, 2, 3 ORDER BY 1, 2") == [
        (part, 1 + 100_000 * before, 4 - before, 100_000) for part in range(3) for before in range(4)]


@pytest.mark.slow
def test_taking_a_retention_and_giving_it_again_saves_every_window_anew(cluster: Cluster) -> None:
    """The changelog's remedy for a roll-up that an earlier release left short."""
    node = cluster[0]
    meters = Meters(node, view=False)
    create_rollup(meters)
    meters.save(reading(1, 1), reading(2, 11))
    node.sql(f"CALL seal('{meters.table}', '{at(20)}')")
    saved = f"SELECT 1 FROM millrace.views WHERE saved_through >= '{at(20)}'"
    eventually(lambda: node.sql(saved))
    expected = rows(node, meters.view)

    node.sql(f"ALTER MATERIALIZED VIEW {meters.view} RESET (retention)")
    eventually(lambda: not node.sql(saved))
    node.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = '5 years')")
    expire_records(meters)
    eventually(lambda: meters.count() == 0, 120)
    assert rows(node, meters.view) == expected and len(expected) == 2


@pytest.mark.slow
def test_a_saved_window_that_lost_pages_and_records_fails(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], view=False, partitions=32)
    create_rollup(meters)
    large = "".join(f"{meter},{at(15)},1\n" for meter in range(200_000))
    assert meters.post(f"meter,ts,kw\n1,{at(1)},1\n" + large, "text/csv").status == 200
    expire_records(meters)
    eventually(lambda: meters.count() == 0, 120)

    cluster.await_health()
    # All heads are in the other.
    held = meters.node.sql("SELECT node FROM millrace.replicas "
                           "WHERE table_name LIKE '%(saved windows)' AND partition_id = 0")
    lost = [node for node in cluster.nodes if (node.address,) in held]
    for node in lost:
        node.wipe()
    for node in lost:
        node.start()

    def has_recovered() -> bool:
        cluster.recover(check=False)
        return cluster.run("status", "--wait", 5, check=False).returncode == 0

    eventually(has_recovered)
    count = f"SELECT count(*) FROM {meters.view} WHERE window_end = "
    assert eventually(lambda: meters.node.sql(f"{count} '{at(10)}'")) == [(1,)]
    with pytest.raises(psycopg.errors.DataCorrupted):
        meters.node.sql(f"{count} '{at(20)}'")


@pytest.mark.parametrize("is_restated", [False, True])
@pytest.mark.slow
def test_without_its_clock_a_node_reads_a_saved_window_only_if_it_missed_no_restatement(
        make_cluster: Callable[..., Cluster], is_restated: bool) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = StrictMeters(cluster[0], view=False, partitions=2)
    query = PANELESS.format(meters.table)  # So no merger tells the reader that it is behind.
    meters.node.sql(f"CREATE MATERIALIZED VIEW r WITH (retention = 'forever') AS {query}")
    cluster.await_health()
    held = cluster[0].sql(f"""SELECT node FROM millrace.replicas
                              WHERE table_name = '{meters.table}' AND partition_id = 0""")
    with_clock = [node for node in cluster.nodes if (node.address,) in held]
    reader, meters.node, _ = (node for node in cluster.nodes if node not in with_clock)
    meters.save(*(reading(meter, 1) for meter in range(10)), progress=at(10))
    eventually(lambda: reader.sql(f"SELECT 1 FROM millrace.views WHERE saved_through >= '{at(10)}'"))
    if is_restated:
        eventually(lambda: meters.send(reading(10, 1)).json().get("aside"))
        reader.pause()
        meters.node.sql(f"CALL restate('{meters.table}', '{at(0)}', '{at(10)}')")
    for node in with_clock:
        node.kill()
    reader.resume()

    def read() -> list[tuple[Any, ...]]:
        with reader.connect() as connection, suppress(psycopg.errors.CannotConnectNow):
            connection.execute("SET millrace.allow_incomplete = on")
            found = connection.execute(f"SELECT n, window_status FROM r WHERE window_end = '{at(10)}'")
            return found.fetchall()
        return []

    if is_restated:
        assert [row for row in read() if row[1] != "incomplete"] in ([], [(11, "restated")])
    else:
        eventually(lambda: read() == [(10, "final")])


@pytest.mark.parametrize("has_panes", [False, True])
def test_a_subscriber_gets_revisions_by_a_rollups_new_period(cluster: Cluster, has_panes: bool) -> None:
    meters = Meters(cluster[0], view=False)
    query = meters.select(TUMBLE) if has_panes else PANELESS.format(meters.table)
    define = "CREATE OR REPLACE MATERIALIZED VIEW r WITH (retention = 'forever', revise_every = '{}') AS {}"
    meters.node.sql(define.format("1 hour", query))
    meters.save(reading(1, 1))
    with subscribe(cluster[1], view="r") as messages:
        next_with(messages, status="provisional")
        meters.save(reading(2, 1))
        meters.node.sql(define.format("100 ms", query))
        # Progress comes every 1.5 s.
        assert any(message.get("status") == "provisional" for message in islice(messages, 10))
