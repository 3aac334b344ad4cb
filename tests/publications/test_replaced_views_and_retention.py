"""A published view gets other windows, and retention then takes some of its records."""

import time
from collections.abc import Callable

import pytest

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import START, at, reading
from harness.published import Alarms, Destinations, Rows, copy_at

pytestmark = pytest.mark.slow
DAY = 86_400
MIDNIGHT = -int(START.timestamp() % DAY)
TODAY = int(START.timestamp()) // DAY


def replace(alarms: Alarms, window: str) -> None:
    alarms.node.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {alarms.view} AS {alarms.select(window)}")


def has_saved_positions(alarms: Alarms) -> bool:
    """That takes a second. After a failover before then, all windows come again, perhaps with new edges."""
    senders = "SELECT node, rows_sent FROM millrace.publications WHERE state = 'running' AND lag = '0'"
    before = alarms.node.sql(senders)
    time.sleep(2)
    return len(before) == 2 and alarms.node.sql(senders) == before


def fill(alarms: Alarms, destinations: Destinations) -> None:
    """Two meters read once a day for 60 days, and all of that is published."""
    destinations.publish(alarms)
    alarms.save(*(reading(meter, MIDNIGHT - day * DAY, 10) for meter in (1, 2) for day in range(1, 61)),
                feed="f", progress=at(MIDNIGHT))
    eventually(lambda: alarms.watermark() == at(MIDNIGHT))
    eventually(lambda: alarms.rows() == copy_at(destinations.receiver) == destinations.in_topic() != {})
    eventually(lambda: has_saved_positions(alarms))


def expire(alarms: Alarms, days: int) -> None:
    alarms.node.sql(f"ALTER TABLE {alarms.table} SET (retention = '{days} days')")
    eventually(lambda: alarms.count() <= 2 * (days + 4))


def erase(alarms: Alarms, destinations: Destinations) -> Callable[[], bool]:
    """Returns a check that the destinations have lost the rows that the view has."""
    shown = {key for key in alarms.rows() if key[1] == 1}
    assert shown & copy_at(destinations.receiver).keys()
    alarms.node.sql(f"""CALL erase('{alarms.table}', '{{"meter": 1}}')""")
    assert not shown & alarms.rows().keys()
    return lambda: not shown & {*copy_at(destinations.receiver), *destinations.in_topic()}


def check_erasure(alarms: Alarms, destinations: Destinations) -> None:
    eventually(erase(alarms, destinations))


@pytest.mark.parametrize("exchanged", [False, True])
def test_an_erasure_reaches_the_saved_windows_of_a_view_that_was_replaced(
        cluster: Cluster, destinations: Destinations, exchanged: bool) -> None:
    alarms = Alarms(cluster[0])
    replace(alarms, "TUMBLE({table}, ts, '2 days')")
    fill(alarms, destinations)
    replace(alarms, "TUMBLE({table}, ts, '1 day')")
    if exchanged:
        alarms.node.sql(f"UPDATE {alarms.table} SET kw = 11 WHERE ts < '{at(-10 * DAY)}'")
        eventually(lambda: copy_at(destinations.receiver).get((at(MIDNIGHT - 12 * DAY), 1)) == 11)
    alarms.node.sql(f"ALTER MATERIALIZED VIEW {alarms.view} SET (retention = '1 year')")
    expire(alarms, 20)
    check_erasure(alarms, destinations)


def test_an_erasure_reaches_a_replaced_view_on_a_rollup(cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    daily = alarms.select("TUMBLE({table}, ts, '1 day')")
    alarms.node.sql(f"CREATE MATERIALIZED VIEW daily WITH (retention = '1 year') AS {daily}")
    alarms.node.sql(f"DROP MATERIALIZED VIEW {alarms.view}")
    replace(alarms, "TUMBLE(daily, window_start, '1 day')")
    fill(alarms, destinations)
    replace(alarms, "TUMBLE(daily, window_start, '2 days')")
    expire(alarms, 20)
    check_erasure(alarms, destinations)


def test_an_erasure_reaches_whole_windows_within_an_old_one_that_retention_has_cut(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    replace(alarms, "HOP({table}, ts, '1 day', '14 days')")
    fill(alarms, destinations)
    replace(alarms, "TUMBLE({table}, ts, '1 day')")
    alarms.node.sql(f"UPDATE {alarms.table} SET kw = 11 WHERE ts < '{at(-20 * DAY)}'")
    eventually(lambda: copy_at(destinations.receiver).get((at(MIDNIGHT - 22 * DAY), 1)) == 11)
    expire(alarms, 40)
    check_erasure(alarms, destinations)


def replace_fortnights(alarms: Alarms, destinations: Destinations) -> int:
    """Goes from 14 days to single ones. Returns how many days ago one of the old windows ended."""
    replace(alarms, "TUMBLE({table}, ts, '14 days')")
    fill(alarms, destinations)
    rows = alarms.rows()
    replace(alarms, "TUMBLE({table}, ts, '1 day')")
    return next(age for age in range(28, 42) if (at(MIDNIGHT - age * DAY), 1) in rows)


def test_no_window_is_sent_beside_a_tumbling_one_that_retention_has_cut(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    expire(alarms, replace_fortnights(alarms, destinations) + 7)
    erase(alarms, destinations)
    for copy in (lambda: copy_at(destinations.receiver), destinations.in_topic):
        eventually(lambda: all(meter == 2 for end, meter in copy() if end > at(MIDNIGHT - 28 * DAY)))
        eventually(lambda: sum(kw for (_, meter), kw in copy().items() if meter == 2) == 600)


def test_an_erasure_reaches_exchanged_windows_within_a_tumbling_one_that_retention_has_cut(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    age = replace_fortnights(alarms, destinations)
    end = at(MIDNIGHT - age * DAY)
    alarms.node.sql(f"UPDATE {alarms.table} SET kw = 11 WHERE ts < '{end}'")
    eventually(lambda: copy_at(destinations.receiver).get((end, 1)) == 11)
    expire(alarms, age + 7)
    is_erased = erase(alarms, destinations)
    eventually(is_erased)


def await_total(destinations: Destinations, meter: int, total: int) -> None:
    for copy in (lambda: copy_at(destinations.receiver), destinations.in_topic):
        eventually(lambda: sum(kw for (_, of), kw in copy().items() if of == meter) == total)


def await_among(destinations: Destinations, rows: Rows) -> None:
    for copy in (lambda: copy_at(destinations.receiver), destinations.in_topic):
        eventually(lambda: rows.items() <= copy().items())


def correct(alarms: Alarms, meter: int, days_ago: int) -> None:
    alarms.node.sql(f"UPDATE {alarms.table} SET kw = kw + 1"
                    f" WHERE meter = {meter} AND ts = '{at(MIDNIGHT - days_ago * DAY)}'")


def test_changes_reach_whole_windows_before_the_first_common_edge(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    replace(alarms, "TUMBLE({table}, ts, '2 days')")
    fill(alarms, destinations)
    replace(alarms, "TUMBLE({table}, ts, '7 days')")
    age = 28 + TODAY % 14   # Of an edge that they share.
    total = 600 - 10 * (TODAY % 7)   # The last week is still open.
    expire(alarms, age + 11)
    eventually(lambda: min(alarms.rows()) == (at(MIDNIGHT - age * DAY), 1))
    correct(alarms, 2, age + 3)
    await_among(destinations, alarms.rows())
    await_total(destinations, 2, total + 1)

    cluster.restart()
    cluster.await_health()
    correct(alarms, 2, age + 8)   # Its old window has all its records, but the new one has not.
    await_total(destinations, 2, total + 2)
    erase(alarms, destinations)
    last_cut = at(MIDNIGHT - (age + 10) * DAY)
    for copy in (lambda: copy_at(destinations.receiver), destinations.in_topic):
        eventually(lambda: all(meter == 2 for end, meter in copy() if end > last_cut))
    await_total(destinations, 2, total + 2)


def test_windows_without_a_common_edge_count_each_record_once(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    replace(alarms, "TUMBLE({table}, ts, '2 days')")
    fill(alarms, destinations)
    expire(alarms, 20)
    replace(alarms, "TUMBLE({table}, ts, '2 days', INTERVAL '1 day')")
    bridged = at(MIDNIGHT - 16 * DAY)   # At the latest.
    await_among(destinations, {key: kw for key, kw in alarms.rows().items() if key[0] > bridged})
    await_total(destinations, 2, 600 - 10 * ((TODAY - 1) % 2))


@known_issue("exchange-3: no change reaches the time of an old tumbling window that retention has cut")
def test_a_correction_reaches_a_whole_window_within_a_tumbling_one_that_retention_has_cut(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    age = replace_fortnights(alarms, destinations)
    expire(alarms, age + 7)
    correct(alarms, 1, age + 2)
    correct(alarms, 2, age)
    await_total(destinations, 2, 601)
    with where_it_shows():
        assert destinations.in_topic().get((at(MIDNIGHT - (age + 1) * DAY), 1)) == 11


@pytest.mark.parametrize("is_cut_at_first", [False, True])
def test_each_record_counts_once_after_two_replacements(cluster: Cluster, destinations: Destinations,
                                                        is_cut_at_first: bool) -> None:
    """No two kinds share an edge. The cutoff is in a window of the second kind, or still of the first."""
    first, second, third = (f"TUMBLE({{table}}, ts, '{size} days', INTERVAL '{(TODAY - age) % size} days')"
                            for size, age in ((12, 11), (3, 1), (3, 0)))
    alarms = Alarms(cluster[0])
    replace(alarms, first)
    fill(alarms, destinations)
    if is_cut_at_first:
        expire(alarms, 32)
    replace(alarms, second)
    await_among(destinations, {(at(MIDNIGHT - age * DAY), 2): 30 for age in (1, 4, 7)})
    await_total(destinations, 2, 590)
    expire(alarms, 32)
    replace(alarms, third)
    await_among(destinations, {(at(MIDNIGHT - age * DAY), 2): 30 for age in (0, 3, 6)})
    await_total(destinations, 2, 600)


def test_a_change_reaches_old_windows_before_the_first_edge_that_all_old_ones_share(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    age = replace_fortnights(alarms, destinations)
    correct(alarms, 1, 60)
    destinations.await_rows(alarms.rows())
    replace(alarms, "TUMBLE({table}, ts, '12 hours')")
    expire(alarms, age + 7)
    correct(alarms, 2, age + 2)
    await_total(destinations, 2, 601)
