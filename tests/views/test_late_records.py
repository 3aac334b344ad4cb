"""A late record is saved by every way in, and every way out follows it."""

import json
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.broker import Broker
from harness.cluster import PROGRAM, Cluster, eventually
from harness.meters import Meters, at, ndjson, next_with, reading, stream, subscribe
from harness.topics import Topic

FOREVER = ", allowed_lateness = 'forever'"


def fill(meters: Meters) -> Meters:
    """Closes three windows, in each of which meters 1 to 3 have 1 kW."""
    meters.save(*(reading(meter, second) for meter in (1, 2, 3) for second in (0, 10, 20)),
                feed="north", progress=at(30))
    return meters


@pytest.fixture
def meters(shared_cluster: Cluster) -> Meters:
    return fill(Meters(shared_cluster[0], FOREVER))


def loads(rows: list[Any]) -> dict[int, int]:
    return {row["meter"]: int(row["kw"]) for row in rows}


def past_finals(messages: Iterator[Any]) -> Iterator[Any]:
    """The messages after the last final of `fill`, without progress."""
    next_with(messages, window_end=at(30))

    def others() -> Iterator[Any]:
        waited = 0
        for message in messages:
            waited = waited + 1 if message["type"] == "progress" else 0
            assert waited < 60, "nothing came"
            if waited == 0:
                yield message

    return others()


def test_a_monthly_bill_counts_a_reading_that_came_late(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("CREATE TABLE b (m int, ts timestamptz, kwh int, PRIMARY KEY (m, ts)) WITH (event_time = 'ts')")
    node.sql("""CREATE MATERIALIZED VIEW bill WITH (retention = 'forever') AS
                SELECT window_start, m, sum(kwh) FROM TUMBLE(b, ts, '1 month') GROUP BY 1, 2""")
    node.sql("INSERT INTO b VALUES (1, '2025-12-02 10:00Z', 5)")
    node.sql("CALL seal('b', '2025-12-02 12:00Z')")
    node.sql("INSERT INTO b VALUES (1, '2025-12-02 11:00Z', 7)")
    node.sql("CALL seal('b', '2026-01-01Z')")
    bill = "SELECT m, sum, window_status FROM bill"
    assert shared_cluster[1].sql(bill) == [(1, 12, "final")]

    saved = "SELECT saved_through FROM millrace.views WHERE view_name = 'bill'"
    eventually(lambda: node.sql(saved) == [(datetime(2026, 1, 1, tzinfo=timezone.utc),)])
    node.sql("CALL seal('b', '2026-06-01Z')")
    node.sql("INSERT INTO b VALUES (1, '2025-12-03 11:00Z', 1)")
    for each in shared_cluster.nodes:
        assert each.sql(bill) == [(1, 13, "restated")]
    assert "1 of 1 final windows" in shared_cluster.run("verify", "bill").stdout


def test_every_way_in_saves_it_and_the_next_read_counts_it(shared_cluster: Cluster, tmp_path: Path) -> None:
    def by_copy() -> None:
        with topic.node.connect() as connection:
            with connection.cursor().copy(f"COPY {topic.table} (meter, ts, kw) FROM STDIN") as copy:
                copy.write_row((1, at(12), 1))

    def by_file() -> None:
        (tmp_path / "late.ndjson").write_text(ndjson([reading(1, 13)]))
        assert "1 saved" in shared_cluster.run("feed", topic.table, tmp_path / "late.ndjson").stdout

    def by_kafka() -> None:
        count = topic.count()
        broker.produce(topic.table, 0, [json.dumps(reading(1, 14))])
        topic.subscribe()
        eventually(lambda: topic.count() > count)

    ways: list[Callable[[], object]] = [
        lambda: topic.node.sql(f"INSERT INTO {topic.table} VALUES (1, '{at(11)}', 1)"),
        by_copy, by_file, by_kafka, lambda: topic.save(reading(1, 15))]
    with closing(Broker()) as broker:
        topic = Topic(shared_cluster[0], broker, 1, FOREVER)
        fill(topic)
        for count, way in enumerate(ways, 2):
            way()
            rows = shared_cluster[count % 3].sql(
                f"SELECT kw, window_status FROM {topic.view} WHERE meter = 1 ORDER BY window_end")
            assert rows == [(1, "final"), (count, "restated"), (1, "final")]
        topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    assert topic.aside() == []


def test_http_subscribers_get_the_window_or_its_changed_rows(shared_cluster: Cluster, meters: Meters) -> None:
    with ExitStack() as stack:
        def follow(node: int, **parameters: str) -> Iterator[Any]:
            return past_finals(stack.enter_context(
                subscribe(shared_cluster[node], view=meters.view, since=at(0), **parameters)))

        whole = [follow(0, emit="final"), follow(1, emit="all")]
        changes = [follow(1, emit="changes"), follow(2, emit="changes")]
        filtered = follow(2, emit="changes", where="kw = 1")
        meters.save(reading(2, 11, 4))
        for message in [next(each) for each in whole]:
            assert (message["window_end"], message["status"]) == (at(20), "restated")
            assert loads(message["rows"]) == {1: 1, 2: 5, 3: 1}
        first, same = next(changes[0]), next(changes[1])
        assert (first["status"], first["whole"], first["removed"]) == ("restated", False, [])
        assert loads(first["rows"]) == {2: 5}
        assert same == first
        left = next(filtered)
        assert (left["rows"], loads(left["removed"])) == ([], {2: 1})

        meters.save(reading(4, 12))
        second = next(changes[0])
        assert loads(second["rows"]) == {4: 1}
        assert second["restatement"] > first["restatement"]

    meters.save(reading(1, 21))
    with subscribe(meters.node, view=meters.view, emit="changes", after=second["cursor"]) as messages:
        missed = next_with(messages, type="window")
    assert (missed["window_end"], loads(missed["rows"])[1]) == (at(30), 2)
    assert len(missed["rows"]) == (3 if missed["whole"] else 1)


def test_rows_that_hide_their_groups_are_replaced_once(shared_cluster: Cluster) -> None:
    """Between two restatements, other subscribers get versions of the window that this one never has."""
    node = shared_cluster[0]
    meters = Meters(node, FOREVER, view=False)
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} AS SELECT window_end, count(*) AS n
                 FROM TUMBLE({meters.table}, ts, '10 seconds') GROUP BY window_end, meter""")
    meters.save(reading(1, 0), progress=at(10))
    with subscribe(node, view=meters.view, emit="changes", since=at(0)) as messages:
        held = Counter(row["n"] for row in next_with(messages, type="window")["rows"])
        for counts in range(2, 3), range(3, 6), range(6, 9):
            for count in counts:
                meters.save(reading(1, count), resend="true")
                assert node.sql(f"SELECT n FROM {meters.view}") == [(count,)]
                elsewhere = shared_cluster[count % 3]
                with subscribe(elsewhere, view=meters.view, emit="changes", since=at(0)) as other:
                    next_with(other, type="window")
            while counts[-1] not in held:
                message = next_with(messages, type="window")
                replaced = held if message["whole"] else Counter(row["n"] for row in message["replaced"])
                assert replaced <= held, message
                held = held - replaced + Counter(row["n"] for row in message["rows"])


def test_one_late_reading_of_a_large_window_sends_one_row(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], FOREVER)
    meters.node.sql(f"INSERT INTO {meters.table} SELECT g, '{at(20)}', 1 FROM generate_series(1, 50000) g")
    with subscribe(meters.node, view=meters.view, emit="changes", since=at(0)) as messages:
        meters.node.sql(f"CALL seal('{meters.table}', '{at(30)}')")
        assert next_with(messages, more=False)["whole"]
        meters.save(reading(77, 21))
        assert loads(next_with(messages, status="restated")["rows"]) == {77: 2}


def test_sql_subscribers_get_changed_rows_and_periods(meters: Meters) -> None:
    meters.node.sql(f"""CREATE MATERIALIZED VIEW {meters.view}_top WITH (restate_within = '15 seconds') AS
                        SELECT window_end, meter, sum(kw) AS kw FROM TUMBLE({meters.table}, ts, '10 seconds')
                        GROUP BY 1, 2 ORDER BY kw DESC LIMIT 2""")
    with meters.node.connect(options="-c statement_timeout=60s") as connection, connection.transaction():
        connection.execute(f"""DECLARE c CURSOR FOR SELECT *, window_start
                               FROM subscribe('{meters.view}_top', emit => 'changes', since => '{at(0)}')""")

        def fetch(count: int, *columns: str) -> list[tuple[Any, ...]]:
            rows = connection.cursor(row_factory=psycopg.rows.dict_row).execute(f"FETCH {count} FROM c")
            return [tuple(row[column] for column in columns) for row in rows]

        assert set(fetch(6, "window_status", "whole", "restatement")) == {("final", True, 0)}
        meters.save(reading(3, 21))
        assert fetch(2, "meter", "kw", "removed", "window_status", "whole") == [
            (2, 1, True, "restated", False), (3, 2, False, "restated", False)]
        meters.save(reading(3, 1))
        [(status, start, end, meter, cursor)] = fetch(
            1, "window_status", "window_start", "window_end", "meter", "cursor")
    assert (status, meter) == ("changed", None) and cursor
    assert (start, end) == (datetime.fromisoformat(at(0)), datetime.fromisoformat(at(10)))


def test_other_subscriptions_in_sql_keep_their_columns(meters: Meters) -> None:
    with meters.node.connect() as connection:
        rows = connection.execute(f"SELECT * FROM subscribe('{meters.view}', emit => 'final') LIMIT 1")
        assert [column.name for column in rows.description or []][-2:] == ["error", "cursor"]


def test_watch_prints_changed_rows(shared_cluster: Cluster, meters: Meters) -> None:
    command = [PROGRAM, "watch", meters.view, "--emit=changes", "--json", f"--from={at(0)}",
               "--cluster", shared_cluster.addresses]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as watch:
        try:
            messages = past_finals(map(json.loads, watch.stdout or []))
            meters.save(reading(2, 11, 4))
            assert loads(next(messages)["rows"]) == {2: 5}
            meters.save(reading(2, -7200))
            period = next(messages)
        finally:
            watch.kill()
    assert (period["type"], period["window_start"], period["window_end"]) == ("changed", at(-7200), at(-7190))


def test_an_event_stream_resumes_after_a_changed_period(meters: Meters) -> None:
    path = f"/v1/subscribe?view={meters.view}&emit=final"
    headers = {"Accept": "text/event-stream"}

    def until_changed(response: Any) -> tuple[str, str]:
        """The last id before that message, and its period's start."""
        last_id = ""
        for line in map(bytes.decode, response):
            last_id = line[4:].strip() if line.startswith("id: ") else last_id
            if '"type":"changed"' in line:
                return last_id, json.loads(line[6:])["window_start"]
        raise AssertionError("the stream has ended")

    with stream(meters.node, path, headers) as response:
        next(line for line in response if b'"type":"window"' in line)
        meters.save(reading(2, -7200))
        last_id, start = until_changed(response)
    assert start == at(-7200)
    meters.save(reading(2, -9000))
    with stream(meters.node, path, headers | {"Last-Event-ID": last_id}) as response:
        assert until_changed(response)[1] == at(-9000)


def test_restate_within_changes_under_a_subscriber(meters: Meters) -> None:
    with subscribe(meters.node, view=meters.view, emit="changes", since=at(-9999)) as opened:
        messages = past_finals(opened)
        meters.node.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (restate_within = '0')")
        meters.save(reading(2, 21))
        assert next(messages)["type"] == "changed"
        meters.node.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (restate_within = 'forever')")
        meters.save(reading(2, -9000), reading(3, 22))
        first = next_with(messages, type="window", window_end=at(-8990))
        assert loads(first["rows"]) == {2: 1}
        # It has been told to read that window again, and need not have done so.
        again = next_with(messages, type="window", window_end=at(30))
        assert again["whole"] and loads(again["rows"]) == {1: 1, 2: 2, 3: 2}


def test_windows_before_a_chosen_start_come_only_as_a_period(meters: Meters) -> None:
    with subscribe(meters.node, view=meters.view, emit="final", since=at(10)) as messages:
        cursor = next_with(messages, window_end=at(30))["cursor"]
    meters.save(reading(2, 1), reading(2, 11))
    with subscribe(meters.node, view=meters.view, emit="final", after=cursor) as messages:
        told = (each for each in messages if each["type"] != "progress")
        assert {(each["type"], each["window_end"]) for each in (next(told), next(told))} == {
            ("changed", at(10)), ("window", at(20))}


def test_bad_choices_are_refused(meters: Meters) -> None:
    for query, words in [("emit=rows", "changes"), ("after=1.2.0", "before 0.4.0")]:
        response = meters.node.http(f"/v1/subscribe?view={meters.view}&{query}")
        assert response.status == 400 and words in response.json()["error"]["message"]
    for value in "-1 hour", "soon":
        with pytest.raises(psycopg.DataError):
            meters.node.sql(f"""CREATE MATERIALIZED VIEW bad WITH (restate_within = '{value}') AS
                                {meters.select("TUMBLE({table}, ts, '10 seconds')")}""")


def test_a_change_is_not_lost_with_the_node_that_took_it(cluster: Cluster) -> None:
    meters = fill(Meters(cluster[0], FOREVER))
    with subscribe(cluster[0], view=meters.view, emit="changes", since=at(0)) as messages:
        cursor = next_with(messages, window_end=at(30))["cursor"]
        meters.save(reading(2, 11, 4))
        cluster[0].kill()
    query = f"SELECT kw, window_status FROM {meters.view} WHERE meter = 2 AND window_end = '{at(20)}'"
    assert eventually(lambda: cluster[1].sql(query)) == [(5, "restated")]
    with subscribe(cluster[2], view=meters.view, emit="changes", after=cursor) as messages:
        assert loads(next_with(messages, status="restated", window_end=at(20))["rows"])[2] == 5


def test_a_window_that_waits_for_its_thirty_seconds_holds_back_no_other(meters: Meters) -> None:
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        next_with(messages, window_end=at(30))
        meters.save(reading(1, 1))
        next_with(messages, status="restated")
        meters.save(reading(1, 2), reading(1, 11))
        assert at(20) in [next(messages).get("window_end") for _ in range(6)]


def test_a_failover_brings_no_unchanged_window(cluster: Cluster) -> None:
    meters = fill(Meters(cluster[0], FOREVER))
    [(address,)] = eventually(lambda: cluster[0].sql("SELECT merger FROM millrace.views WHERE merger <> ''"))
    merger, meters.node, _ = sorted(cluster.nodes, key=lambda node: node.address != address)
    with subscribe(meters.node, view=meters.view, emit="changes", since=at(0)) as messages:
        changes = past_finals(messages)
        meters.save(reading(1, 1))
        assert next(changes)["window_end"] == at(10)
        merger.kill()
        meters.save(reading(1, 2, 0), reading(1, 11))
        assert next(changes)["window_end"] == at(20)
