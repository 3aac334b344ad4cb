"""What holds a table's retention back, and what lets it go."""

import itertools
from datetime import timedelta

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import START, Meters, StrictMeters, at, next_with, reading, retention_from, subscribe


def test_only_present_views_hold_retention(cluster: Cluster) -> None:
    node = cluster[0]
    meters = StrictMeters(node, view=False)
    meters.create_view("yearly", "TUMBLE({table}, ts, INTERVAL '365 days')")
    node.sql(f"INSERT INTO {meters.table} (meter, ts) VALUES (1, now())")
    node.sql(f"CALL seal('{meters.table}', now())")
    node.sql(f"ALTER TABLE {meters.table} SET (retention = '2 seconds')")
    held_by = "SELECT retention_held_by FROM millrace.tables"
    eventually(lambda: node.sql("SELECT now() - max(ts) > '5 seconds' FROM " + meters.table) == [(True,)])
    eventually(lambda: node.sql(f"{held_by} WHERE retention_held_by LIKE 'view yearly%'"))
    assert meters.count() == 1

    cluster[1].sql("DROP MATERIALIZED VIEW yearly")
    with pytest.raises(psycopg.errors.DuplicateTable):
        meters.create_view(meters.table, "TUMBLE({table}, ts, INTERVAL '365 days')")
    eventually(lambda: meters.count() == 0)
    eventually(lambda: node.sql(held_by) == [(None,)])


@pytest.mark.parametrize("options", ["", "WITH (retention = '10 years')"])
def test_a_view_whose_current_window_is_cut_warns_and_holds_nothing_for_it(
        cluster: Cluster, options: str) -> None:
    node = cluster[0]
    meters = StrictMeters(node, view=False)
    # One window runs from a day ago until tomorrow.
    first_whole = START + timedelta(days=1)
    windows = f"TUMBLE({{table}}, ts, '2 days', INTERVAL '{int(first_whole.timestamp()) % 172_800} seconds')"
    meters.save(reading(1, 1), reading(1, 2000))
    node.sql(f"ALTER TABLE {meters.table} SET ({retention_from(600)})")
    eventually(lambda: meters.count() == 1)

    warnings: list[str] = []
    with node.connect() as connection:
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary or ""))
        connection.execute(f"CREATE MATERIALIZED VIEW long {options} AS {meters.select(windows)}")
        assert connection.execute("SELECT * FROM long").fetchall() == []
        connection.execute("""CREATE MATERIALIZED VIEW short AS
                              """ + meters.select("TUMBLE({table}, ts, '1 second')"))
        connection.execute("SELECT * FROM short")
    assert len(warnings) == 2
    for warning in warnings:
        assert '"long" cannot show' in warning and f"first whole window is from {at(86_400)}" in warning

    meters.save(reading(2, 3000), feed="f", progress=at(3100))
    node.sql(f"ALTER TABLE {meters.table} SET ({retention_from(2400)})")
    eventually(lambda: node.sql(f"SELECT meter FROM {meters.table}") == [(2,)], 120)


def test_a_window_that_is_cut_never_comes_as_an_empty_final(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node, view=False)
    meters.save(reading(1, 1), reading(1, 2000), feed="f", progress=at(2020))
    node.sql(f"ALTER TABLE {meters.table} SET ({retention_from(600)})")
    eventually(lambda: meters.count() == 1)
    meters.create_view("long", "HOP({table}, ts, '10 seconds', '1 hour')")
    with subscribe(node, view="long", emit="final") as messages:
        next_with(messages, final_through=at(2020))
        meters.save(reading(2, 2001))
        next_with(messages, type="changed")  # Now it has a cursor, which a quiet view would keep fresh.
        meters.save(reading(1, 2025), feed="f", progress=at(2040))
        told = list(itertools.takewhile(lambda message: message.get("final_through") != at(2040), messages))
        told += itertools.islice(messages, 2)
    assert [message for message in told if message["type"] not in ("progress", "changed")] == []


def test_a_subscriber_gets_nothing_of_a_current_window_that_is_cut(cluster: Cluster) -> None:
    node = cluster[0]
    meters = StrictMeters(node, view=False)
    meters.save(reading(1, 1), reading(1, 2000))
    node.sql(f"ALTER TABLE {meters.table} SET ({retention_from(600)})")
    eventually(lambda: meters.count() == 1)
    # One window ends at second 2500, and the next is whole.
    offset = (int(START.timestamp()) + 2500) % 172_800
    meters.create_view("long", f"TUMBLE({{table}}, ts, '2 days', INTERVAL '{offset} seconds')")

    with subscribe(node, view="long") as messages:
        while_open = list(itertools.islice(messages, 3))
        assert [message["type"] for message in while_open] == ["progress"] * 3
        meters.save(reading(1, 2600), feed="f", progress=at(2700))
        assert next_with(messages, type="window")["window_start"] == at(2500)


def test_a_longer_retention_takes_older_records_but_none_that_it_may_have_deleted(cluster: Cluster) -> None:
    node = cluster[0]
    emptied, unused = StrictMeters(node, view=False), StrictMeters(node, view=False)
    assert emptied.send(reading(1, 1), reading(1, 11)).status == 200
    for meters in emptied, unused:
        node.sql(f"ALTER TABLE {meters.table} SET (retention = '2 seconds')")
        assert meters.send(reading(1, 21)).json()["aside"] == [{"row": 1, "reason": "expired"}]
    for meters in emptied, unused:
        eventually(lambda: meters.count() == 0 and meters.aside() == [])

    node.sql(f"ALTER TABLE {emptied.table} SET (retention = '1 day')")
    node.sql(f"ALTER TABLE {unused.table} RESET (retention)")
    records = reading(1, 11), reading(1, 12), reading(1, 21)
    assert unused.send(*records).json()["saved"] == 3
    reply = emptied.send(*records).json()
    assert (reply["saved"], reply["aside"]) == (2, [{"row": 1, "reason": "expired"}])

    cluster.restart()
    assert emptied.count() == 2
    emptied.create_view(emptied.view, "TUMBLE({table}, ts, INTERVAL '10 seconds')")
    node.sql(f"CALL seal('{emptied.table}', '{at(30)}')")
    assert emptied.finals() == [(at(30), 1, 1)]


def test_older_records_stay_though_the_clock_has_yet_to_hear_of_a_longer_retention(cluster: Cluster) -> None:
    """The clock hears within a round, so it takes several tries to kill it sooner."""
    node = cluster[0]
    changes = ["SET (retention = '1 day')", "RESET (retention)"] * 5
    tables = [StrictMeters(node, ", retention = '2 seconds'", view=False) for _ in changes]
    for meters in tables:
        assert meters.send(reading(1, 0)).json()["aside"] == [{"row": 1, "reason": "expired"}]
    eventually(lambda: all(meters.aside() == [] for meters in tables))

    for meters, change in zip(tables, changes):
        node.sql(f"ALTER TABLE {meters.table} {change}")
        assert meters.send(reading(1, 0)).json()["saved"] == 1
        cluster.restart()
    assert node.sql("SELECT DISTINCT retained_from FROM millrace.tables") == [(None,)]
    assert [meters.count() for meters in tables] == [1] * len(tables)
