"""Wall clocks that are wrong delete nothing early, save nothing from the future and hide nothing."""

import itertools
import time
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, reading
from harness.shims import form_with_shims, set_shims

TABLE = """CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
           WITH (event_time = 'ts', partitions = 1, lateness = '0 seconds', idle_advance = '1 second',
                 retention = '5 minutes')"""


def form_with_records(cluster: Cluster) -> Cluster:
    form_with_shims(cluster)
    cluster[0].sql(TABLE)
    cluster[0].sql("INSERT INTO t SELECT generate_series(1, 100), now()")
    return cluster


def check_that_the_watermark_keeps_time(node: Node) -> None:
    [(started,)] = node.sql("SELECT now()")
    passed = f"SELECT watermark > '{started}'::timestamptz + '3 seconds' FROM millrace.tables"
    eventually(lambda: node.sql(passed) == [(True,)])
    assert node.sql("SELECT watermark < now() + '1 minute' FROM millrace.tables") == [(True,)]


def test_fast_clocks_on_a_minority_change_nothing(make_cluster: Callable[..., Cluster]) -> None:
    cluster = form_with_records(make_cluster(5))
    cluster.await_health()
    holders = {node for node, in cluster[0].sql("SELECT node FROM millrace.replicas WHERE table_name = 't'")}
    *right, one, other = sorted(cluster.nodes, key=lambda node: node.address in holders)
    set_shims([one, other], "clock_shift_s", 540)
    for node in cluster.nodes:
        node.kill()
    for node in (one, other, *right):
        node.start()
    cluster.await_health()

    check_that_the_watermark_keeps_time(right[-1])
    assert right[-1].sql("SELECT count(*) FROM t") == [(100,)]


def test_two_fast_clocks_in_a_large_cluster_change_nothing(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(33, arguments=["--memory", "256MiB", "--threads", "1"])
    form_with_shims(cluster)
    cluster[0].sql(TABLE)
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE table_name = 't'")
    right, *wrong = (node for node in cluster.nodes if (node.address,) in held)
    set_shims(wrong, "clock_shift_s", 540)
    check_that_the_watermark_keeps_time(right)


def test_fast_clocks_on_all_of_a_small_tables_nodes_delete_nothing(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = form_with_records(make_cluster(33, arguments=["--memory", "256MiB", "--threads", "1"]))
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE table_name = 't'")
    wrong = [node for node in cluster.nodes if (node.address,) in held]
    right = [node for node in cluster.nodes if node not in wrong]
    # Nothing remembers the time, and the nodes that would read all clocks are gone.
    for node in {*wrong, *cluster.nodes[:3]}:
        node.kill()
    set_shims(wrong, "clock_shift_s", 540)
    for node in wrong:
        node.start()

    check_that_the_watermark_keeps_time(right[-1])
    assert right[-1].sql("SELECT count(*) FROM t") == [(100,)]


def test_retention_ignores_a_leap_until_it_is_confirmed(make_cluster: Callable[..., Cluster]) -> None:
    cluster = form_with_records(make_cluster())
    set_shims(cluster.nodes, "clock_shift_s", 2 * 86_400)
    for _ in range(2):
        eventually(lambda: cluster[0].sql("SELECT retention_held_by FROM millrace.tables")
                   == [("a leap of the cluster's clock",)], 20)
        assert cluster[0].sql("SELECT count(*) FROM t") == [(100,)]
        cluster.restart()
    cluster[0].sql("INSERT INTO t VALUES (0, now())")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="your own watch"):
        cluster[0].sql("CALL confirm_time(now())")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="leapt"):
        cluster[0].sql("""CALL erase('t', '{"id": 1}')""")
    assert cluster[0].sql("SELECT count(*) FROM t") == [(101,)]
    cluster[0].sql(f"CALL confirm_time(to_timestamp({time.time() + 2 * 86_400}))")
    eventually(lambda: cluster[0].sql("SELECT count(*) FROM t") == [(1,)], 60)


@pytest.mark.parametrize("reboots", [0, 3])
def test_the_watermark_ignores_a_short_leap_that_spans_an_election(
        make_cluster: Callable[..., Cluster], reboots: int) -> None:
    cluster = form_with_records(make_cluster())
    eventually(lambda: cluster[0].sql("SELECT watermark FROM millrace.tables")[0][0])
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes[:reboots]:
        node.forget_witness()
    set_shims(cluster.nodes, "clock_shift_s", 86_400)
    moved = f"SELECT watermark FROM millrace.tables WHERE watermark > to_timestamp({time.time()})"
    cluster.restart()
    eventually(lambda: cluster[0].sql(moved))
    set_shims(cluster.nodes, "clock_shift_s", 0)
    [(watermark,)] = eventually(lambda: cluster[0].sql(moved))
    assert watermark.timestamp() < time.time() + 3600


def test_after_a_long_outage_an_idle_table_waits_until_the_time_is_confirmed(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    node = cluster[0]
    node.sql(TABLE.replace("'5 minutes'", "'forever'"))
    eventually(lambda: node.sql("SELECT watermark FROM millrace.tables")[0][0])
    for each in cluster.nodes:
        each.kill()
    set_shims(cluster.nodes, "clock_shift_s", 3600)
    cluster.restart()
    state = f"SELECT time_confirmed, watermark > to_timestamp({time.time() + 3000}) FROM millrace.tables"
    eventually(lambda: node.sql(state) == [(False, False)])
    assert "confirm_time" in cluster.run("status").stdout

    with pytest.raises(psycopg.errors.InvalidParameterValue, match="behind the cluster's clock"):
        node.sql(f"CALL confirm_time(to_timestamp({time.time()}))")
    assert node.sql(state) == [(False, False)]
    node.sql(f"CALL confirm_time(to_timestamp({time.time() + 3600}))")
    audited = "SELECT outcome FROM millrace.audit_log WHERE action = 'CONFIRM_TIME'"
    eventually(lambda: len(set(node.sql(audited))) == 2)
    eventually(lambda: node.sql(state) == [(True, True)])


@pytest.mark.slow
def test_after_a_weekend_a_table_needs_nobody_unless_its_times_are_the_clusters_own(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    node, weekend = cluster[0], 62 * 3600
    node.sql(TABLE)
    node.sql(TABLE.replace("TABLE t", "TABLE beats"))
    node.sql("CREATE TABLE prices (since timestamptz PRIMARY KEY, cents int) WITH (valid_from = since)")
    eventually(lambda: node.sql("SELECT max(watermark) FROM millrace.tables")[0][0])
    node.sql(f"CALL confirm_time(to_timestamp({time.time()}))")  # So each table has logged a time.
    for each in cluster.nodes:
        each.kill()
    set_shims(cluster.nodes, "clock_shift_s", weekend)
    cluster.restart()
    waiting = "SELECT table_name FROM millrace.tables WHERE NOT time_confirmed ORDER BY 1"
    eventually(lambda: node.sql(waiting) == [("beats",), ("t",)])

    def feed_and_ask() -> list[tuple[Any, ...]]:
        node.sql("INSERT INTO beats VALUES (0, now())")  # It comes first, so it would be confirmed no later.
        node.sql(f"INSERT INTO t VALUES (0, to_timestamp({time.time() + weekend}))")
        return node.sql(waiting)

    eventually(lambda: feed_and_ask() == [("beats",)], 300)
    moved = f"watermark > to_timestamp({time.time() + weekend - 3600})"
    eventually(lambda: node.sql(f"SELECT 1 FROM millrace.tables WHERE table_name = 't' AND {moved}"))


def test_rows_set_aside_after_a_leap_get_the_right_time(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    meters, numbers = Meters(cluster[0], ", retention = '1 day'", view=False, partitions=1), itertools.count()

    def stamp_of_future_row(days_ahead: int) -> float:
        eventually(lambda: meters.send(reading(next(numbers), days_ahead * 86_400), feed="f", progress=at(0),
                                       on_error="aside").status == 207)
        _, reason, stamp = meters.aside("meter, aside_reason, aside_at")[-1]
        assert reason == "future"
        return float(stamp.timestamp())

    first = stamp_of_future_row(400)
    set_shims(cluster.nodes, "clock_shift_s", 365 * 86_400)
    eventually(lambda: stamp_of_future_row(400) > time.time() + 3600)
    set_shims(cluster.nodes, "clock_shift_s", 0)
    eventually(lambda: stamp_of_future_row(400) < time.time() + 3600)
    stamps = [stamp.timestamp() for _, stamp in meters.aside("meter, aside_at")]
    assert first in stamps and stamps == sorted(stamps)

    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '1 second')")
    eventually(lambda: not meters.aside("meter, aside_at"))


def test_rows_set_aside_under_slow_clocks_get_the_right_time_on_an_idle_table(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1, retention = '1 day')""")
    node.sql("CALL open_feed('t', 'other')")  # So the table's clock has read the time.
    set_shims(cluster.nodes, "clock_shift_s", -8 * 86_400)

    def is_slow() -> bool:
        try:
            node.sql(f"CALL seal('t', '{at(-5 * 86_400)}')")
        except psycopg.errors.InvalidParameterValue:
            return True
        return False

    eventually(is_slow)
    cluster.restart()
    eventually(lambda: send(node, 0).get("aside"))
    [(reason, stamp)] = node.sql("SELECT aside_reason, min(aside_at) FROM t_aside GROUP BY 1")
    assert reason == "future" and abs(stamp.timestamp() - time.time()) < 600


def create_with_view(cluster: Cluster, partitions: int) -> None:
    cluster[0].sql(f"""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                       WITH (event_time = 'ts', partitions = {partitions});
                       CREATE MATERIALIZED VIEW v AS
                       SELECT window_end, count(*) AS n FROM TUMBLE(t, ts, '1 second') GROUP BY 1""")
    cluster.await_health()


def send(node: Node, seconds_ahead: int) -> dict[str, Any]:
    ts = (datetime.now(timezone.utc) + timedelta(seconds=seconds_ahead)).isoformat()
    rows = "".join(f'{{"id": {key}, "ts": "{ts}"}}\n' for key in range(100))
    return dict(node.http("/v1/tables/t/records?feed=f&on_error=aside", rows).json())


def test_a_view_shows_saved_records_that_are_ahead(cluster: Cluster) -> None:
    create_with_view(cluster, 3)
    assert [send(cluster[0], seconds)["saved"] for seconds in (0, 5, 500)] == [100] * 3
    assert cluster[1].sql("SELECT sum(n) FROM v") == [(300,)]


def test_one_slow_clock_of_two_hides_no_record(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    create_with_view(cluster, 3)
    for node in cluster.nodes:
        node.kill()
    set_shims([cluster[0]], "clock_shift_s", -60)
    for node in cluster.nodes[:2]:
        node.start()
    eventually(lambda: send(cluster[1], 0).get("saved") == 100)
    for node in cluster.nodes[:2]:
        assert node.sql("SELECT sum(n) FROM v") == node.sql("SELECT count(*) FROM t")


def test_fast_clocks_that_are_all_that_is_up_save_nothing(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(5)
    form_with_shims(cluster)
    create_with_view(cluster, 1)
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE table_name = 't'")
    fast = [node for node in cluster.nodes if (node.address,) in held][:2]
    for node in cluster.nodes:
        node.kill()
    set_shims(fast, "clock_shift_s", 400 * 86_400)
    for node in fast:
        node.start()
    eventually(lambda: fast[0].sql("SELECT count(*) FROM t") == [(0,)])
    assert not send(fast[0], 7 * 86_400).get("saved")

    for node in cluster.nodes:
        if node not in fast:
            node.start()
    eventually(lambda: send(fast[0], 0).get("saved") == 100)
    assert fast[0].sql(f"SELECT count(*) FROM t WHERE ts > to_timestamp({time.time() + 600})") == [(0,)]


@known_issue("N16: after restarts, under half of the nodes cannot tell the time")
def test_right_clocks_that_are_all_that_is_up_save_records(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(5)
    cluster.form()
    create_with_view(cluster, 1)
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE table_name = 't'")
    majority = [node for node in cluster.nodes if (node.address,) in held][:2]
    for node in cluster.nodes:
        node.kill()
    for node in majority:
        node.start()
    eventually(lambda: majority[0].sql("SELECT count(*) FROM t") == [(0,)])
    reply = send(majority[0], 0)
    with where_it_shows():
        assert reply.get("saved") == 100
