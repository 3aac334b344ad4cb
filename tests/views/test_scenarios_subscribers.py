"""Subscribers through failures and changes: cases that users of other stream systems have reported."""

import itertools
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from datetime import datetime, timezone
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import START, Meters, StrictMeters, at, next_with, reading, subscribe


def send_window(meters: Meters, second: int, count: int) -> None:
    body = "meter,ts,kw\n" + "".join(f"{meter},{at(second)},1\n" for meter in range(count))
    eventually(lambda: meters.post(body, "text/csv", feed="north", progress=at(second + 10)).status == 200)


def whole_final(messages: Iterator[Any]) -> tuple[str, list[int], str]:
    """The next final's end, meters and cursor."""
    parts = [next_with(messages, status="final")]
    while parts[-1]["more"]:
        parts.append(next_with(messages, status="final", window_end=parts[0]["window_end"]))
    meters = sorted(row["meter"] for part in parts for row in part["rows"])
    return parts[0]["window_end"], meters, parts[-1]["cursor"]


def test_a_window_cut_off_by_a_killed_node_comes_whole_from_another(cluster: Cluster) -> None:
    meters = Meters(cluster[1])
    for second in 0, 10, 20:
        send_window(meters, second, 30_000)
    with subscribe(cluster[0], view=meters.view, emit="final", since=at(0)) as messages:
        _, _, cursor = whole_final(messages)
        assert next_with(messages, status="final")["more"]
        cluster[0].kill()
    with subscribe(cluster[2], view=meters.view, emit="final", after=cursor) as messages:
        send_window(meters, 30, 30_000)
        for second in 20, 30, 40:
            assert whole_final(messages)[:2] == (at(second), list(range(30_000)))


@pytest.mark.slow
def test_a_cursor_from_before_retention_is_an_error(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    meters.send(reading(1, 0), reading(1, 10), feed="north", progress=at(100))
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        _, _, cursor = whole_final(messages)
    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '20 seconds')")
    eventually(lambda: meters.count() == 0)
    for node in shared_cluster.nodes:
        with pytest.raises(psycopg.Error, match="retention"):
            node.sql(f"SELECT * FROM subscribe('{meters.view}', after => '{cursor}') LIMIT 1",
                     options="-c statement_timeout=20s")


def test_a_subscriber_is_never_left_silent_when_nodes_stop(cluster: Cluster) -> None:
    meters = Meters(cluster[0])
    [(merger,)] = eventually(lambda: meters.node.sql("SELECT merger FROM millrace.views WHERE merger <> ''"))
    upstream, other, meters.node = sorted(cluster.nodes, key=lambda node: node.address != merger)
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        send_window(meters, 0, 1)
        assert whole_final(messages)[0] == at(10)
        upstream.pause()
        send_window(meters, 10, 1)
        assert whole_final(messages)[0] == at(20)
        other.pause()
        assert any(wait != "feed north" for message in itertools.islice(messages, 30)
                   for wait in message["waiting_for"])


def test_one_stalled_subscriber_of_400_holds_up_no_other_and_can_resume(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    cluster[0].environment["MALLOC_CONF"] = "dirty_decay_ms:0"  # So that what is resident is in use.
    cluster.form()
    meters = StrictMeters(cluster[0])
    meters.node.sql(f"""CREATE MATERIALIZED VIEW bulky AS
                        SELECT window_end, meter, repeat('x', 1000) AS padding
                        FROM TUMBLE({meters.table}, ts, INTERVAL '10 seconds') GROUP BY window_end, meter""")
    meters.node.sql(f"""CREATE MATERIALIZED VIEW slim AS SELECT window_end, count(*) AS meter
                        FROM TUMBLE({meters.table}, ts, INTERVAL '10 seconds') GROUP BY window_end""")
    with ExitStack() as stack:
        stalled, *eager = (stack.enter_context(subscribe(meters.node, view=view, emit="final", since=at(0)))
                           for view in ["bulky", *["slim"] * 399])
        for second in range(0, 600, 10):
            send_window(meters, second, 5000)
            assert all(whole_final(messages)[:2] == (at(second + 10), [5000]) for messages in eager)
        # It is owed 300 MB by now.
        assert meters.node.metric("process_resident_memory_bytes") < 250e6
        for second in range(10, 610, 10):
            assert whole_final(stalled)[:2] == (at(second), list(range(5000)))


def test_a_wider_view_has_all_the_history_that_retention_has_left_whole(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    now = int((datetime.now(timezone.utc) - START).total_seconds())
    meters.send(*(reading(1, second) for second in range(now - 100, now)), feed="north", progress=at(now))
    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '40 seconds')")
    eventually(lambda: meters.count() < 100)
    meters.create_view(meters.view, "HOP({table}, ts, INTERVAL '1 second', INTERVAL '10 seconds')")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        meters.node.sql(f"ALTER MATERIALIZED VIEW {meters.view} ADD COLUMN n bigint")
    meters.node.sql(f"""CREATE MATERIALIZED VIEW wider AS SELECT window_end, sum(kw) AS kw, count(*) AS n
                        FROM HOP({meters.table}, ts, INTERVAL '1 second', INTERVAL '10 seconds')
                        GROUP BY window_end""")
    finals = meters.node.sql("SELECT kw, n FROM wider WHERE window_status = 'final'")
    assert set(finals) == {(10, 10)} and len(finals) == meters.count() - 9


def test_a_subscriber_keeps_right_rows_or_is_told_when_the_schema_changes(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    node = meters.node
    with subscribe(shared_cluster[1], view=meters.view, emit="final", since=at(0)) as messages:
        meters.send(reading(1, 0, 2), feed="north")
        node.sql(f"ALTER TABLE {meters.table} ADD COLUMN volts real")
        meters.send(reading(1, 1, 3, volts=230), feed="north", progress=at(10))
        final = next_with(messages, status="final")
        assert final["rows"][0]["kw"] == 5

        with pytest.raises(psycopg.errors.DependentObjectsStillExist, match=meters.view):
            node.sql(f"ALTER TABLE {meters.table} DROP COLUMN kw")
        with pytest.raises(psycopg.errors.DependentObjectsStillExist, match=meters.view):
            node.sql(f"DROP TABLE {meters.table}")
        node.sql(f"""DROP MATERIALIZED VIEW {meters.view};
                     CREATE MATERIALIZED VIEW {meters.view} AS SELECT window_end, max(volts) AS volts
                     FROM TUMBLE({meters.table}, ts, INTERVAL '10 seconds') GROUP BY window_end""")
        assert meters.view in next_with(messages, type="error")["error"]["message"]
    assert node.http(f"/v1/subscribe?view={meters.view}&after={final['cursor']}").status == 400
    with subscribe(node, view=meters.view, emit="final") as messages:
        assert next_with(messages, status="final")["rows"][0]["volts"] == 230


def test_a_sql_subscriber_is_told_that_a_window_has_become_empty(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    meters.node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} WITH (revise_every = '1 hour') AS
                        {meters.select("TUMBLE({table}, ts, INTERVAL '10 seconds')")} HAVING count(*) < 2""")
    meters.send(reading(1, 1), feed="north", progress=at(0))
    with meters.node.connect() as connection, connection.transaction():
        connection.execute(f"""DECLARE alarms CURSOR FOR
                               SELECT window_end, meter, window_status, removed, cursor IS NOT NULL
                               FROM subscribe('{meters.view}', since => '{at(0)}')""".encode())

        def next_row() -> tuple[Any, ...]:
            [(end, *rest)] = connection.execute("FETCH alarms").fetchall()
            return ((end - START).total_seconds(), *rest)

        assert next_row() == (10, 1, "provisional", False, True)
        meters.send(reading(1, 2), feed="north", progress=at(10))
        assert next_row() == (10, None, "final", True, True)

        meters.send(reading(1, 11), feed="north", progress=at(20))
        while (row := next_row())[2] != "final":
            assert row == (20, 1, "provisional", False, True)
        assert row == (20, 1, "final", False, True)
        meters.send(reading(1, 12), feed="north", on_error="aside")
        meters.node.sql(f"CALL restate('{meters.table}', '{at(10)}', '{at(20)}')")
        assert next_row() == (20, None, "restated", True, True)


def test_reading_a_view_shows_that_a_feed_was_missing(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", feed_timeout = '1 second'")
    meters.send(reading(1, 1), feed="south", progress=at(10))
    eventually(lambda: meters.send(reading(2, 11), feed="north", progress=at(20)).status == 200
               and meters.watermark() == at(20))
    assert meters.node.sql(f"SELECT meter, window_status, missing_feeds FROM {meters.view} ORDER BY 1") == [
        (1, "final", None), (2, "final", "south")]

    answer = meters.node.http("/v1/sql", f"SELECT * FROM {meters.view} NATURAL JOIN {meters.view} b").json()
    assert answer["columns"][-1]["name"] == "window_status" and len(answer["rows"]) == 2
    assert 'without feed "south"' in str(answer["warnings"][0])
    whole = meters.node.http("/v1/sql", f"SELECT * FROM {meters.view} WHERE window_end = '{at(10)}'").json()
    assert whole["warnings"] == []
