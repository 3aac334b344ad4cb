"""Materialized views on other materialized views."""

from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.memory import LIMIT_MIB, within_memory
from harness.meters import Meters, StrictMeters, at, next_with, reading, subscribe

BERLIN = "zone => 'Europe/Berlin'"


def stack(node: Node, name: str, windows: str, options: str = "revise_every = '1 second'") -> None:
    node.sql(f"""CREATE MATERIALIZED VIEW {name} WITH ({options}) AS
                 SELECT window_start, meter, sum(kw) AS kw FROM {windows} GROUP BY 1, 2""")


def minutes_of(meters: Meters) -> str:
    name = f"{meters.table}_minutes"
    stack(meters.node, name, f"TUMBLE({meters.view}, window_start, '1 minute')")
    return name


def loads(message: Any, part: str = "rows") -> dict[int, float]:
    return {row["meter"]: float(row["kw"]) for row in message[part]}


def test_changes_pass_up_to_reads_and_subscribers(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    meters = Meters(node, ", allowed_lateness = 'forever'")
    top = f"{meters.table}_top"
    minutes = minutes_of(meters)
    stack(node, top, f"HOP({minutes}, window_start, '1 minute', '2 minutes')", "retention = '1 year'")
    meters.save(reading(1, 1), reading(1, 11, 2), reading(2, 21, 4), reading(3, 31, 8), progress=at(50))
    with subscribe(shared_cluster[1], view=top, emit="changes", since=at(0)) as messages:
        # It is late for the lowest view, and in time for the others.
        meters.save(reading(1, 2, 16), progress=at(60))
        final = next_with(messages, type="window")
        assert (final["status"], final["window_end"], loads(final)) == ("final", at(60), {1: 19, 2: 4, 3: 8})

        node.sql(f"UPDATE {meters.table} SET kw = 5 WHERE meter = 2")
        assert node.sql(f"SELECT kw, window_status FROM {top} WHERE meter = 2 ORDER BY window_start") == [
            (5, "restated"), (5, "provisional")]
        assert loads(next_with(messages, status="restated")) == {2: 5}
        node.sql(f"DELETE FROM {meters.table} WHERE meter = 3")
        assert loads(next_with(messages, status="restated"), "removed") == {3: 8}
    shared_cluster.run("verify", top)


def test_a_failed_window_fails_those_above_until_it_is_corrected(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    meters = Meters(node, ", allowed_lateness = 'forever'", view=False)
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} WITH (retention = '1 year') AS
                 SELECT window_start, meter, 6 / sum(kw) AS kw
                 FROM TUMBLE({meters.table}, ts, '10 s') GROUP BY 1, 2""")
    minutes = minutes_of(meters)
    meters.save(reading(1, 1, 0), reading(2, 11, 2), reading(2, 61, 3), progress=at(120))
    with subscribe(node, view=minutes, emit="changes", since=at(0)) as messages:
        failed = next_with(messages, type="window")
        assert (failed["status"], failed["error"]["code"]) == ("failed", "22012")
        assert loads(next_with(messages, status="final")) == {2: 2}
        with pytest.raises(psycopg.errors.DivisionByZero):
            node.sql(f"TABLE {minutes}")
        node.sql(f"UPDATE {meters.table} SET kw = 1 WHERE meter = 1")
        assert loads(next_with(messages, status="restated")) == {1: 6, 2: 3}


@pytest.mark.parametrize("is_colocated", [True, False])
def test_a_backdated_change_of_a_dimension_passes_up(shared_cluster: Cluster, is_colocated: bool) -> None:
    node = shared_cluster[0]
    meters = Meters(node, ", allowed_lateness = 'forever'", view=False)
    parents, top = f"{meters.table}_parents", f"{meters.table}_top"
    place = f", colocate_with = '{meters.table}'" if is_colocated else ""
    node.sql(f"""CREATE TABLE {parents} (meter bigint, since timestamptz, parent int,
                                         PRIMARY KEY (meter, since)) WITH (valid_from = 'since'{place})""")
    node.sql(f"INSERT INTO {parents} VALUES (1, '{at(0)}', 10), (2, '{at(0)}', 10), (3, '{at(0)}', 30)")
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} WITH (retention = '1 year') AS
                 SELECT window_start, parent AS meter, sum(kw) AS kw FROM TUMBLE({meters.table}, ts, '10 s')
                 JOIN AS_OF({parents}, ts) p USING (meter) GROUP BY 1, 2""")
    minutes = f"TUMBLE({meters.view}, window_start, '1 minute')"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="AS_OF"):
        stack(node, top, f"{minutes} JOIN AS_OF({parents}, window_start) p USING (meter)")
    stack(node, top, minutes, "retention = '1 year'")
    meters.save(reading(1, 1), reading(2, 11, 2), reading(2, 31, 4), reading(3, 41, 8), progress=at(60))
    saved = f"SELECT view_name FROM millrace.views WHERE saved_through = '{at(60)}'"
    eventually(lambda: (top,) in node.sql(saved))

    def rows_saved() -> int:
        return sum(each.metric("millrace_window_rows_saved_total") for each in shared_cluster.nodes)

    with subscribe(shared_cluster[1], view=top, emit="changes", since=at(0)) as messages:
        assert loads(next_with(messages, type="window")) == {10: 7, 30: 8}
        before = rows_saved()
        node.sql(f"INSERT INTO {parents} VALUES (2, '{at(30)}', 20)")
        select = f"SELECT meter, kw FROM {top} ORDER BY 1"
        assert node.sql(select) == [(10, 3), (20, 4), (30, 8)]
        assert loads(next_with(messages, status="restated")) == {10: 3, 20: 4}
    eventually(lambda: rows_saved() >= before + 3)
    assert node.sql(select) == [(10, 3), (20, 4), (30, 8)]


def test_a_partition_without_a_majority_makes_it_incomplete(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], partitions=2)
    minutes = minutes_of(meters)
    meters.save(*(reading(meter, 1) for meter in range(20)))
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 1")
    reader = next(node for node in cluster.nodes if (node.address,) not in held)
    select = f"SELECT window_status, count(*) FROM {minutes} GROUP BY 1"
    assert reader.sql(select) == [("provisional", 20)]
    for node in cluster.nodes:
        if (node.address,) in held:
            node.kill()
    with pytest.raises(psycopg.errors.CannotConnectNow):
        reader.sql(select)
    [(status, count)] = reader.sql(select, options="-c millrace.allow_incomplete=on")
    assert status == "incomplete" and 0 < count < 20


@pytest.mark.slow
def test_a_long_incomplete_read_waits_for_a_partition_once(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], view=False, partitions=2)
    stack(cluster[0], "quarters", f"TUMBLE({meters.table}, ts, '15 minutes')")
    stack(cluster[0], "hourly", "TUMBLE(quarters, window_start, '1 hour')")
    stack(cluster[0], "daily", "TUMBLE(hourly, window_start, '1 day')")
    meters.save(*(reading(meter, -900 * age) for meter in range(10) for age in range(672)),
                feed="f", progress=at(0))
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 1")
    reader = next(node for node in cluster.nodes if (node.address,) not in held)
    assert reader.sql("SELECT sum(kw) FROM daily") == [(6720,)]
    for node in cluster.nodes:
        if (node.address,) in held:
            node.kill()
    options = "-c millrace.allow_incomplete=on -c statement_timeout=30s"
    [(left,)] = reader.sql("SELECT sum(kw) FROM quarters", options=options)
    assert 0 < left < 6720
    assert reader.sql("SELECT window_status, sum(kw) FROM daily GROUP BY 1", options=options) == [
        ("incomplete", left)]


@pytest.mark.slow
def test_a_month_outlives_its_records_hours_and_days(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    """All of it is past the retentions by the wall clock, so only the holds keep anything."""
    node = cluster[0]
    meters = Meters(node, ", allowed_lateness = 'forever'", view=False)
    stack(node, "hourly", f"TUMBLE({meters.table}, ts, '1 hour')", "retention = '2 seconds'")
    stack(node, "daily", f"TUMBLE(hourly, window_start, '1 day', {BERLIN})", "retention = '2 seconds'")
    stack(node, "monthly", f"TUMBLE(daily, window_start, '1 month', {BERLIN})", "retention = 'forever'")
    february = datetime(2025, 1, 31, 23, tzinfo=UTC)
    hours = [(february + timedelta(hours=hour)).isoformat() for hour in range((28 + 20) * 24)]
    meters.save(feed="south", progress=hours[0])
    meters.save(*({"meter": 1, "ts": hour, "kw": 1} for hour in hours), feed="north", progress=hours[-1])
    meters.save(feed="south", progress="2025-03-05T00:00:00Z")
    node.sql(f"CALL seal('{meters.table}', '2025-03-06Z')")
    meters.save(feed="south", progress="2025-05-01T00:00:00Z")
    node.sql(f"ALTER TABLE {meters.table} SET (retention = '2 seconds')")

    # March is open, so its days stay. Their hours and records go.
    first = "SELECT min(window_start) FROM {}"
    eventually(lambda: node.sql(first.format("daily"))[0][0] > datetime(2025, 2, 27, tzinfo=UTC), 120)
    eventually(lambda: node.sql(first.format("hourly"))[0][0] >= datetime(2025, 3, 19, tzinfo=UTC))
    assert meters.count() < 5
    months = "SELECT kw, window_status, missing_feeds FROM monthly ORDER BY window_start"
    assert node.sql(months) == [(28 * 24, "final", None), (20 * 24, "provisional", None)]

    cluster.run("backup", tmp_path / "backup")
    restored = make_cluster()
    restored.form()
    restored.run("restore", tmp_path / "backup")
    for each in (node, restored[0]):
        with subscribe(each, view="monthly", emit="final", since="2025-03-10T00:00:00Z") as messages:
            each.sql(f"CALL seal('{meters.table}', '2025-04-02Z')")
            march = next_with(messages, type="window")
        assert loads(march) == {1: 20 * 24} and "south" in march["missing_feeds"]
        assert [row[:2] for row in each.sql(months)] == [(28 * 24, "final"), (20 * 24, "final")]
    restored.run("verify", "monthly")

    # A new view does not answer for a window that has lost days.
    stack(restored[0], "quarterly", f"TUMBLE(daily, window_start, '3 months', {BERLIN})")
    assert restored[0].sql("TABLE quarterly") == []


@pytest.mark.slow
def test_more_groups_than_memory_holds(make_cluster: Callable[..., Cluster]) -> None:
    count = 600_000
    cluster = make_cluster(3, ["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    node = cluster[0]
    meters = StrictMeters(node, view=False)
    stack(node, "fine", f"TUMBLE({meters.table}, ts, '10 seconds')", "retention = '1 year'")
    stack(node, "coarse", "TUMBLE(fine, window_start, '1 minute')", "retention = '1 year'")
    for second in (1, 11):
        node.sql(f"""INSERT INTO {meters.table} (meter, ts, kw)
                     SELECT meter, '{at(second)}', 1 FROM generate_series(1, {count}) meter""")

    def await_saved(view: str, seconds: int) -> None:
        node.sql(f"CALL seal('{meters.table}', '{at(seconds)}')")
        saved = f"SELECT view_name FROM millrace.views WHERE saved_through = '{at(seconds)}'"
        eventually(lambda: (view,) in node.sql(saved), 240)

    def read_open_and_saved() -> None:
        totals = "SELECT window_status, count(*), sum(kw) FROM coarse GROUP BY 1"
        await_saved("fine", 20)
        assert node.sql(totals) == [("provisional", count, 2 * count)]
        await_saved("coarse", 60)
        assert node.sql(totals) == [("final", count, 2 * count)]

    within_memory([node], read_open_and_saved)
