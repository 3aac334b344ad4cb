"""A published view gets other windows, and retention then takes some of its records."""

from collections.abc import Callable

import pytest

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import START, at, reading
from harness.published import Alarms, Destinations, copy_at

pytestmark = pytest.mark.slow
DAY = 86_400
MIDNIGHT = -int(START.timestamp() % DAY)


def replace(alarms: Alarms, window: str) -> None:
    alarms.node.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {alarms.view} AS {alarms.select(window)}")


def fill(alarms: Alarms, destinations: Destinations) -> None:
    """Two meters read once a day for 60 days, and all of that is published."""
    destinations.publish(alarms)
    alarms.save(*(reading(meter, MIDNIGHT - day * DAY, 10) for meter in (1, 2) for day in range(1, 61)),
                feed="f", progress=at(MIDNIGHT))
    eventually(lambda: alarms.watermark() == at(MIDNIGHT))
    eventually(lambda: alarms.rows() == copy_at(destinations.receiver) == destinations.in_topic() != {})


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
    eventually(erase(alarms, destinations), 10)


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
        eventually(lambda: sum(kw for (_, meter), kw in copy().items() if meter == 2) == 600, 10)


def test_an_erasure_reaches_exchanged_windows_within_a_tumbling_one_that_retention_has_cut(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    age = replace_fortnights(alarms, destinations)
    end = at(MIDNIGHT - age * DAY)
    alarms.node.sql(f"UPDATE {alarms.table} SET kw = 11 WHERE ts < '{end}'")
    eventually(lambda: copy_at(destinations.receiver).get((end, 1)) == 11)
    expire(alarms, age + 7)
    is_erased = erase(alarms, destinations)
    eventually(is_erased, 10)


@known_issue("exchange-1: no change reaches whole windows between the cutoff and the next common edge")
def test_an_erasure_reaches_whole_windows_before_the_first_common_edge(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    replace(alarms, "TUMBLE({table}, ts, '2 days')")
    fill(alarms, destinations)
    replace(alarms, "TUMBLE({table}, ts, '7 days')")
    age = 28 + int(START.timestamp()) // DAY % 14   # Of an edge that they share.
    edge = at(MIDNIGHT - age * DAY)
    expire(alarms, age + 11)
    assert alarms.rows()[edge, 1] == 70
    is_erased = erase(alarms, destinations)
    for copy in (lambda: copy_at(destinations.receiver), destinations.in_topic):
        eventually(lambda: all(meter == 2 for end, meter in copy() if end > edge))
    with where_it_shows():
        eventually(is_erased, 2)
