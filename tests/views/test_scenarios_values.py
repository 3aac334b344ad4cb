"""Time zones, arithmetic and spellings: cases that users of other stream systems have reported."""

import math
import random
from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import pytest

from harness.cluster import Cluster, Node
from harness.meters import Meters, StrictMeters, at, next_with, reading, subscribe

BERLIN = ZoneInfo("Europe/Berlin")


@pytest.fixture
def node(shared_cluster: Cluster) -> Node:
    return shared_cluster[0]


def utc(text: str) -> datetime:
    return datetime.fromisoformat(text).replace(tzinfo=timezone.utc)


def local_windows(node: Node, size: str, times: list[datetime]) -> list[tuple[str, float, int]]:
    """Each window's start in Berlin, its hours and its records, which a view and a query agree on."""
    meters = StrictMeters(node, view=False)
    window = f"TUMBLE({{table}}, ts, INTERVAL '{size}', zone => 'Europe/Berlin')"
    meters.create_view(meters.view, window)
    records = ({"meter": 1, "ts": time.isoformat(), "kw": 1} for time in times)
    assert meters.send(*records, feed="north", progress="now").status == 200
    rows = node.sql(f"{meters.select(window)} ORDER BY 1")
    assert node.sql(f"SELECT * FROM {meters.view} ORDER BY 1") == [(*row, "final") for row in rows]
    return [(start.astimezone(BERLIN).strftime("%m-%d %H:%M%z"), (end - start) / timedelta(hours=1), kw)
            for start, end, _, kw in rows]


def test_the_repeated_hour_of_autumn_is_two_windows(node: Node) -> None:
    times = [utc("2024-10-26 23:00") + timedelta(minutes=minute) for minute in range(240)]
    assert local_windows(node, "1 hour", times) == [
        (f"10-27 {start}", 1, 60) for start in ("01:00+0200", "02:00+0200", "02:00+0100", "03:00+0100")]


def test_days_start_at_local_midnight_after_a_gap_and_a_clock_change(node: Node) -> None:
    stretches = {"2024-03-28 23:00": 24, "2024-03-30 23:00": 47,
                 "2024-10-24 22:00": 24, "2024-10-26 22:00": 49}
    times = [utc(start) + timedelta(hours=hour)
             for start, hours in stretches.items() for hour in range(hours)]
    assert local_windows(node, "1 day", times) == [
        ("03-29 00:00+0100", 24, 24), ("03-31 00:00+0100", 23, 23), ("04-01 00:00+0200", 24, 24),
        ("10-25 00:00+0200", 24, 24), ("10-27 00:00+0200", 25, 25), ("10-28 00:00+0100", 24, 24)]


@pytest.mark.parametrize("partitions", [1, 7])
def test_a_float_sum_is_the_exact_sum_in_any_order(node: Node, partitions: int) -> None:
    dice = random.Random(1)
    large = [dice.uniform(-1, 1) * 10.0 ** dice.randint(0, 200) for _ in range(5000)]
    values = [*large, *(-value for value in large), *(dice.random() / 10**9 for _ in range(10_000))]
    random.Random(partitions).shuffle(values)
    meters = StrictMeters(node, view=False, partitions=partitions)
    node.sql(f"ALTER TABLE {meters.table} ADD COLUMN volts double precision")
    select = f"""SELECT window_end, sum(volts) AS volts
                 FROM HOP({meters.table}, ts, INTERVAL '10 seconds', INTERVAL '1 minute')
                 GROUP BY window_end"""
    node.sql(f"CREATE MATERIALIZED VIEW {meters.view} AS {select}")
    for step in range(6):
        records = (reading(meter, step * 10, volts=value) for meter, value in enumerate(values[step::6]))
        assert meters.send(*records, feed="north", progress=at(step * 10 + 10)).status == 200
    for source in meters.view, f"({select}) AS windows":
        assert node.sql(f"SELECT volts FROM {source} WHERE window_end = '{at(60)}'") == [(math.fsum(values),)]


def test_a_sum_beyond_its_type_is_exact_or_fails_only_its_own_window(node: Node) -> None:
    meters = StrictMeters(node)
    node.sql(f"ALTER TABLE {meters.table} ADD COLUMN big bigint, ADD COLUMN huge numeric(38,0)")
    for view, total in {"sum_big": "sum(big)", "sum_huge": "sum(huge)", "narrow": "sum(big)::bigint"}.items():
        node.sql(f"""CREATE MATERIALIZED VIEW {view} AS SELECT window_end, {total} AS total
                     FROM TUMBLE({meters.table}, ts, INTERVAL '10 seconds') GROUP BY window_end""")
    records = [reading(1, second, big=2**63 - 1, huge=10**38 - 1) for second in range(11)]
    assert meters.send(*records, feed="north", progress=at(20)).status == 200

    for view, value in {"sum_big": 2**63 - 1, "sum_huge": 10**38 - 1}.items():
        assert node.sql(f"SELECT total FROM {view} ORDER BY window_end") == [(10 * value,), (value,)]
    with subscribe(node, view="narrow", emit="final", since=at(0)) as messages:
        first, second = (next_with(messages, type="window") for _ in range(2))
    assert first["status"] == "failed" and "out of range" in str(first["error"])
    assert (second["status"], second["rows"][0]["total"]) == ("final", 2**63 - 1)
    assert meters.finals() == [(at(10), 1, 10), (at(20), 1, 1)]


def test_one_instant_is_the_same_in_every_spelling_and_format(node: Node) -> None:
    meters = Meters(node, ", zone = 'UTC'", view=False)
    spellings = ["2024-03-01T10:00:00.125Z", "2024-03-01 10:00:00.125Z", "2024-03-01t10:00:00.125000z",
                 "2024-03-01 10:00:00.125", "2024-03-01T11:00:00.125+01:00", "2024-03-01 15:30:00.1250+0530",
                 "2024-02-29 23:00:00.125000000-11", "2024-03-01 10:00:00.125 UTC"]
    for number, spelling in enumerate(spellings):
        node.sql(f"INSERT INTO {meters.table} VALUES ({number}, '{spelling}')")
        assert meters.send({"meter": 100 + number, "ts": spelling}).status == 200
        assert meters.post(f"meter,ts\n{200 + number},{spelling}\n", "text/csv").status == 200
    assert node.sql(f"SELECT ts, count(*) FROM {meters.table} GROUP BY ts") == [
        (utc("2024-03-01 10:00:00.125"), 3 * len(spellings))]


def test_a_spreadsheets_csv_loads_and_a_bad_row_is_named_by_line_and_column(node: Node) -> None:
    meters = Meters(node, view=False)
    start = f'\ufeff"meter",ts,note,kw\r\n1,{at(0)},"two\r\nlines",1\r\n2,{at(0)},,'
    assert 'line 4, column "kw"' in meters.post(start + "much", "text/csv").json()["error"]["message"]
    assert meters.post(start + "2", "text/csv").status == 200
    assert node.sql(f"SELECT note, kw FROM {meters.table} ORDER BY meter") == [("two\r\nlines", 1), (None, 2)]
