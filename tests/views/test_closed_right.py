"""Windows that are closed on the right hold what those closed on the left hold a microsecond earlier."""

from collections import Counter
from collections.abc import Iterator
from datetime import datetime, timedelta, timezone
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import StrictMeters, at, next_with, reading, subscribe

TICK = timedelta(microseconds=1)
FIRST = datetime(2025, 10, 24, 22, tzinfo=timezone.utc)  # Midnight in Berlin. Its clocks go back next day.
TIMES = [FIRST + timedelta(minutes=30 * step) + tick for step in range(360)
         for tick in (-TICK, 0 * TICK, TICK)]
WINDOWS = {
    "hours": "TUMBLE({}, ts, '1 hour'{})",
    "sliding": "HOP({}, ts, '1 hour', '150 minutes'{})",
    "long": "HOP({}, ts, '30 minutes', '6 hours', \"offset\" => '30 minutes'{})",
    "gaps": "HOP({}, ts, '2 hours', '1 hour'{})",
    "days": "TUMBLE({}, ts, '1 day', zone => 'Europe/Berlin'{})",
    "local_sliding": "HOP({}, ts, '1 hour', '5 hours', zone => 'Europe/Berlin'{})",
    "months": "TUMBLE({}, ts, '1 month', zone => 'Europe/Berlin'{})",
}
# The last has the window's edges among its inputs, which is computed in another way.
TOTALS = ["sum(n)", "sum(n) FILTER (WHERE ts + {} < window_end AND ts + {} > window_start)"]


def query(window: str, total: str, closed: str) -> str:
    table, shift = ("t", "interval '0'") if closed == "right" else ("earlier", "interval '1 microsecond'")
    return f"""SELECT window_start, window_end, {total.format(shift, shift)} AS n
               FROM {WINDOWS[window].format(table, f", closed => '{closed}'")} GROUP BY 1, 2"""


def rows(node: Node, source: str, condition: str = "true") -> list[tuple[Any, ...]]:
    return node.sql(f"SELECT window_start, window_end, n FROM {source} v WHERE {condition} ORDER BY 2")


@pytest.fixture(scope="module")
def node(shared_cluster: Cluster) -> Iterator[Node]:
    with shared_cluster[0].connect() as connection:
        for table, shift in ("t", 0 * TICK), ("earlier", TICK):
            connection.execute(f"""CREATE TABLE {table} (n int, ts timestamptz, PRIMARY KEY (n, ts))
                                   WITH (event_time = 'ts', partitions = 2)""".encode())
            with connection.cursor().copy(f"COPY {table} FROM STDIN".encode()) as copy:
                for number, time in enumerate(TIMES):
                    copy.write_row((number, time - shift))
        connection.execute("CALL seal('t', '2025-12-02Z')")
    yield shared_cluster[0]
    shared_cluster[0].sql("DROP TABLE t, earlier CASCADE")


def test_a_reading_at_an_edge_is_in_the_window_that_it_ends(node: Node) -> None:
    hours: Counter[datetime] = Counter()
    for number, time in enumerate(TIMES):
        hours[(time - TICK).replace(minute=0, second=0, microsecond=0)] += number
    assert rows(node, f"({query('hours', 'sum(n)', 'right')})") == [
        (start, start + timedelta(hours=1), total) for start, total in hours.items()]
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="'left' or 'right'"):
        node.sql(query("hours", "sum(n)", "both"))


@pytest.mark.parametrize("total", TOTALS)
@pytest.mark.parametrize("window", WINDOWS)
def test_views_and_queries_agree(shared_cluster: Cluster, node: Node, window: str, total: str) -> None:
    view, left = f"{window}_{len(total)}", f"({query(window, total, 'left')})"
    node.sql(f"CREATE MATERIALIZED VIEW {view} AS {query(window, total, 'right')}")
    start, end, _ = rows(node, left)[-2]
    for condition in ["true", *(f"{edge} {relation} '{time}'" for relation in ("=", "<", "<=", ">", ">=")
                                for edge, time in (("window_start", start), ("window_end", end)))]:
        expected = rows(node, left, condition)
        assert rows(node, f"({query(window, total, 'right')})", condition) == expected, condition
        assert rows(node, view, condition) == expected, condition
    checked = shared_cluster.run("verify", view, "--from", start.isoformat(), "--to", end.isoformat()).stdout
    within = rows(node, left, f"window_end > '{start}' AND window_end <= '{end}'")
    assert f" of {len(within)} final" in checked


def test_a_subscriber_gets_a_final_once_its_last_instant_is_sealed(node: Node) -> None:
    meters = StrictMeters(node, view=False)
    meters.create_view(meters.view, "TUMBLE({table}, ts, '10 seconds', closed => 'right')")
    meters.save(reading(1, 10, 1), reading(1, 20, 2), feed="north", progress=at(20))
    with subscribe(node, view=meters.view, emit="final", since=at(10)) as messages:
        next_with(messages, type="progress", final_through=at(10))
        meters.save(reading(2, 20, 4), reading(1, 21, 8), feed="north", progress=at(21))
        final = next_with(messages, type="window")
        assert (final["window_start"], final["window_end"], final["status"]) == (at(10), at(20), "final")
        assert [(row["window_end"], row["kw"]) for row in final["rows"]] == [(at(20), 2), (at(20), 4)]
    assert meters.finals() == [(at(10), 1, 1), (at(20), 1, 2), (at(20), 2, 4)]


def test_a_rollup_saves_such_windows(node: Node) -> None:
    meters = StrictMeters(node, view=False)
    select = meters.select("TUMBLE({table}, ts, '10 seconds', closed => 'right')")
    node.sql(f"CREATE MATERIALIZED VIEW {meters.view} WITH (retention = '1 day') AS {select}")
    meters.save(*(reading(1, second, second) for second in (5, 10, 11, 20)), feed="north", progress=at(21))
    saved = f"SELECT saved_through = '{at(20)}' FROM millrace.views WHERE view_name = '{meters.view}'"
    eventually(lambda: node.sql(saved) == [(True,)])
    assert meters.finals() == [(at(10), 1, 15), (at(20), 1, 31)]
