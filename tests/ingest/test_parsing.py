"""A row means the same whatever is sent with it, and whenever its table gains a column."""

import http.client
import json
import re
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from datetime import datetime
from decimal import Decimal
from typing import Any

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.meters import Meters, StrictMeters

IN_ORDER = {"zone": "Europe/Berlin", "repeated_hour": "in_order"}
NINE = "2026-02-02T09:00:00Z"


def upload(meters: Meters, parts: Iterator[str], **parameters: str) -> tuple[int, Any]:
    with closing(http.client.HTTPConnection(meters.node.http_address, timeout=60)) as connection:
        connection.request("POST", meters.path(**parameters), (part.encode() for part in parts))
        response = connection.getresponse()
        return response.status, json.load(response)


@contextmanager
def piped(cluster: Cluster, meters: Meters, *options: str) -> Iterator[Callable[[str], None]]:
    """Gives a way to write to a running `millrace feed`, which must then end well."""
    command = [str(PROGRAM), "feed", meters.table, "--cluster", cluster.addresses, *options]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as feed:
        def write(text: str) -> None:
            assert feed.stdin
            feed.stdin.write(text)
            feed.stdin.flush()

        yield write
    assert feed.returncode == 0


@pytest.mark.parametrize("times", ["11:00 12:00 13:00 14:00", "01:00 02:00 02:00 03:00"])
def test_sending_the_listed_rows_again_saves_every_reading(cluster: Cluster, times: str) -> None:
    meters = StrictMeters(cluster[0], view=False)
    hours = [[f"{meter},2025-10-26 {time},{kw}\n" for meter in range(10)] + [",\n", " \n"]
             for kw, time in enumerate(times.split())]
    rows = [line for hour in hours for line in hour if line.strip()]

    def parts() -> Iterator[str]:
        yield "meter,ts,kw\n" + "".join(hours[0])
        eventually(lambda: meters.count() == 10)
        cluster[1].kill()
        cluster[2].kill()
        yield "".join(line for hour in hours[1:] for line in hour)

    status, reply = upload(meters, parts(), feed="north", **IN_ORDER)
    assert status == 503, reply
    cluster[1].start()
    cluster[2].start()
    cluster.await_health()
    again = "meter,ts,kw\n" + "".join(rows[row - 1] for row in reply["unacknowledged"])

    def is_saved() -> bool:
        response = meters.post(again, "text/csv", feed="north", **IN_ORDER)
        assert response.status in (200, 503), response.json()
        return response.status == 200

    eventually(is_saved)
    assert meters.count() == 40


def test_a_line_of_separators_counts_as_a_row(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    body = f',\nmeter,ts\n,\n\n1,{NINE}\n"",\n , \n \nx,{NINE}\n,\ny,{NINE}\n,\n'
    reply = meters.post(body, "text/csv", on_error="aside").json()
    assert [[entry["row"] for entry in reply[part]] for part in ("aside", "causes")] == [[5, 7], [5, 7]]


@pytest.mark.parametrize("way", ["feed", "http", "copy"])
def test_a_night_of_many_meters_loads_whole(shared_cluster: Cluster, way: str) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    times = ("01:30", "02:00", "02:30", "02:00", "02:30", "03:00")
    text = "meter,ts,kw\n" + "".join(f"{meter},2025-10-26 {time},{number}\n"
                                     for number, time in enumerate(times) for meter in range(20_000))
    if way == "feed":
        shared_cluster.run("feed", meters.table, "--hold", "--zone", "Europe/Berlin",
                           "--repeated-hour", "in_order", input=text)
    elif way == "http":
        eventually(lambda: meters.post(text, "text/csv", **IN_ORDER).status == 200)
    else:
        with meters.node.connect() as connection:
            connection.execute("SET TIME ZONE 'Europe/Berlin'")
            statement = f"COPY {meters.table} (meter, ts, kw) FROM STDIN "
            statement += "(FORMAT csv, HEADER, repeated_hour in_order)"
            with connection.cursor().copy(statement) as copy:
                copy.write(text)
    right = "extract(epoch FROM ts) = 1761435000 + 1800 * kw"
    assert meters.node.sql(f"SELECT count(*) FROM {meters.table} WHERE {right}") == [(120_000,)]


@pytest.mark.parametrize("way", ["feed", "http"])
def test_a_column_added_during_a_load_is_read_by_its_conventions(shared_cluster: Cluster, way: str) -> None:
    meters = Meters(shared_cluster[0], ", open_column = 'extra'", view=False)

    def parts() -> Iterator[str]:
        values = f"{NINE};1.250;[1,2]; ;03.02.2026 10:00\n"
        yield f"meter;ts;kwh;phases;hops;seen\n1;{values}"
        eventually(lambda: meters.count() == 1)
        for column in ("kwh numeric(12,3)", "phases jsonb", "hops int", "seen timestamptz"):
            meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN {column}")
        yield f"2;{values}"

    options = {"decimal": "comma", "zone": "Europe/Berlin", "date_order": "dmy"}
    if way == "http":
        assert upload(meters, parts(), **options)[0] == 200
    else:
        flags = (f"--{name.replace('_', '-')}={value}" for name, value in options.items())
        with piped(shared_cluster, meters, *flags) as write:
            for part in parts():
                write(part)
    saved = f"SELECT kwh, phases, hops, seen::text, extra FROM {meters.table} WHERE meter = 2"
    assert meters.node.sql(saved) == [(Decimal(1250), [1, 2], None, "2026-02-03 09:00:00+00", None)]


@pytest.mark.parametrize("way", ["literal", "long", "cast", "query", "execute", "text", "datetime", "many",
                                 "template", "fields", "selected", "execute selected"])
def test_insert_refuses_a_local_time_that_comes_twice_or_never(shared_cluster: Cluster, way: str) -> None:
    meters = Meters(shared_cluster[0], view=False)
    into = f"INSERT INTO {meters.table} (meter, ts)"
    without_offsets = {"query", "template", "fields"}
    with meters.node.connect() as connection:
        cursor = connection.cursor()
        cursor.execute("SET TIME ZONE 'Europe/Berlin'")
        cursor.execute(f"PREPARE p AS {into} VALUES (1, $1)")
        cursor.execute(f"PREPARE q AS {into} SELECT 1, $1 WHERE now() > $2")

        def insert(time: str) -> None:
            statements = {"literal": f"{into} VALUES (1, '{time}')",
                          "long": f"{into} VALUES " + ",".join([f"(1, '{time}')"] * 200),
                          "cast": f"{into} VALUES (1, '{time}'::timestamptz)",
                          "query": f"{into} SELECT 1, t FROM (VALUES (timestamp '{time}')) AS times(t)",
                          "template": f"{into} VALUES (1, to_timestamp('{time}', 'YYYY-MM-DD HH24:MI'))",
                          "fields": f"{into} VALUES (1, make_timestamptz({re.sub('[- :]', ',', time)}, 0))",
                          "execute": f"EXECUTE p('{time}')",
                          "execute selected": f"EXECUTE q('{time}', '2025-10-26 02:30')"}
            if way in statements:
                cursor.execute(statements[way])
            elif way == "selected":   # A time that is only compared is not refused.
                cursor.execute(f"{into} SELECT 1, %s WHERE now() > %s", [time, "2025-10-26 02:30"])
            else:
                value = time if way == "text" else datetime.fromisoformat(time)
                cursor.executemany(f"{into} VALUES (1, %s)", [(value,)] * (3 if way == "many" else 1))

        for time, cause in [("2025-10-26 02:30", "comes twice"), ("2025-10-26 03:00", "end of either pass"),
                            ("2025-03-30 02:30", "is skipped")]:
            with pytest.raises(psycopg.DataError, match=cause):
                insert(time)
        assert meters.count() == 0
        insert("2025-10-26 03:01")
        if way not in without_offsets:
            insert("2025-10-26 02:30+02:00")
        assert cursor.execute("SELECT '2025-10-26 02:30'::timestamptz::text").fetchone() == (
            "2025-10-26 02:30:00+01",)
    assert meters.count() == (1 if way in without_offsets else 2)


@pytest.mark.parametrize("zone", ["Europe/Berlin", "UTC", "America/New_York"])
def test_a_time_that_names_its_zone_is_right_or_refused(shared_cluster: Cluster, zone: str) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    times = [f"{hour:02}:{minute:02}:00" for hour in (1, 2, 2, 3) for minute in (0, 15, 30, 45)]
    rows = "".join(f"7,2025-10-26 {time} Europe/Berlin,{step}\n" for step, time in enumerate(times))
    spring = "8,2025-03-30 02:30:00 Europe/Berlin,0\n"
    reply = meters.post("meter,ts,kw\n" + spring + rows, "text/csv", zone=zone, on_error="aside",
                        repeated_hour="in_order").json()
    saved = 16 if zone == "Europe/Berlin" else 7
    assert [aside["reason"] for aside in reply["aside"]] == ["invalid"] * (17 - saved)
    assert meters.node.sql(f"""SELECT ts = timestamptz '2025-10-25 23:00Z' + kw::int * interval '15 minutes',
                               count(*) FROM {meters.table} GROUP BY 1""") == [(True, saved)]


@pytest.mark.parametrize("time", ["2025-10-26 02:30 Europe/Berlin", "2025-03-30 02:30 Europe/Berlin"])
def test_insert_refuses_an_unclear_time_that_names_its_zone(shared_cluster: Cluster, time: str) -> None:
    meters = Meters(shared_cluster[0], view=False)
    into = f"INSERT INTO {meters.table} (meter, ts) VALUES "
    with meters.node.connect() as connection:
        for values, parameters in ((f"(1, '{time}')", None), (",".join([f"(1, '{time}')"] * 200), None),
                                   ("(1, %s)", [time]), ("(1, %s::text::timestamptz)", [time])):
            with pytest.raises(psycopg.DataError, match="write it with its offset"):
                connection.execute((into + values).encode(), parameters)
    meters.node.sql(f"{into} (1, '2025-10-26 03:30 Europe/Berlin'), (2, '2025-10-26 02:30 CEST')")
    assert meters.count() == 2


def test_a_start_is_placed_by_an_inclusive_end(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN began timestamptz")
    rows = "".join(f"1,2025-10-26 0{hour}:{minute + 14}:59,2025-10-26 0{hour}:{minute:02}:00\n"
                   for hour in (0, 1, 2, 2, 3) for minute in (0, 15, 30, 45))
    assert meters.post("meter,ts,began\n" + rows, "text/csv", **IN_ORDER).status == 200
    assert meters.node.sql(f"SELECT (ts - began)::text FROM {meters.table}") == [("00:14:59",)] * 20


@pytest.mark.parametrize("zone, unclear, clear, meant", [
    ("Europe/Berlin", "05.01.2026 - 10:15", "05.01.2026 10:15", "09:15"),
    ("Europe/Berlin", "2026/01/05-10:15:00", "2026-01-05T07:15-03:00", "10:15"),
    ("UTC", "050126 10:15", "20260105 10:15", "10:15"),
    ("UTC", "2026-01-05 10:15:00 GMT+01:00", "2026-01-05 10:15:00 GMT+00:00", "10:15"),
    ("UTC", "2026-01-05 10:15:00UTC-5", "2026-01-05 10:15:00 Etc/GMT+5", "15:15"),
    ("Asia/Kolkata", "2026-01-05 10:15:00 IST", "2026-01-05 10:15:00 CET", "09:15"),
    ("Asia/Riyadh", "Mon Jan 05 10:15:00 AST 2026", "Mon Jan 05 10:15:00 UTC 2026", "10:15"),
    ("Asia/Dhaka", "2026-01-05 10:15:00 BST", "2026-01-05 10:15:00 BDT", "04:15"),
    ("+05:30", "2026-01-05 10:15:00 IST", "2026-01-05 10:15:00 CET", "09:15"),
    ("Europe/Dublin", "2026-03-29 02:15:00 IST", "2026-01-05 10:15:00 GMT", "10:15"),
    ("Asia/Shanghai", "Mon Jan 05 10:15:00 CST 2026", "Mon Jan 05 10:15:00 2026", "02:15")])
def test_a_load_stores_no_time_that_its_writer_probably_meant_otherwise(
        shared_cluster: Cluster, zone: str, unclear: str, clear: str, meant: str) -> None:
    meters = Meters(shared_cluster[0], view=False)
    reply = meters.post(f"meter,ts\n1,{unclear}\n", "text/csv", zone=zone, date_order="dmy")
    assert reply.status == 400 and "is unclear" in str(reply.json())
    assert meters.post(f"meter,ts\n1,{clear}\n", "text/csv", zone=zone, date_order="dmy").status == 200
    assert meters.node.sql(f"SELECT ts::text FROM {meters.table}") == [(f"2026-01-05 {meant}:00+00",)]


@pytest.mark.parametrize("zone, text, cause", [
    ("IST", "10:15:00", "is unclear"), ("PST", "10:15:00", "is unclear"), ("est", "10:15:00", "is unclear"),
    ("UTC", "10:00-10:14:59", "span of time"), ("UTC", "10:00:00-10:15", "span of time"),
    ("UTC", "12:45:00-13:00", "span of time"), ("UTC", "00:15:00-00:30", "span of time"),
    ("UTC", "23:45:00-00:15", "span of time"), ("UTC", "12:45:00-01:15", "span of time")])
def test_a_load_guesses_at_no_abbreviated_zone_or_uneven_span(
        shared_cluster: Cluster, zone: str, text: str, cause: str) -> None:
    meters = Meters(shared_cluster[0], view=False)
    reply = meters.post(f"meter,ts\n1,2026-01-05 {text}\n", "text/csv", zone=zone)
    assert reply.status == 400 and cause in str(reply.json())
    clear = "10:00:00-00:00", "05:00:00-05:00", "00:30:00-09:30", "11:00:00"
    rows = "".join(f"{meter},2026-01-05 {time}\n" for meter, time in enumerate(clear))
    assert meters.post("meter,ts\n" + rows, "text/csv", zone="CET").status == 200
    assert meters.node.sql(f"SELECT ts::text FROM {meters.table}") == [("2026-01-05 10:00:00+00",)] * 4


def test_a_repeated_midnight_without_colons_is_placed(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    hours = "20251025T23", "20251026T00", "20251026T00", "20251026T01"
    rows = "".join(f"7,{hour}{minute:02}00\n" for hour in hours for minute in (0, 15, 30, 45))
    reply = meters.post("meter,ts\n" + rows, "text/csv", zone="Atlantic/Azores", repeated_hour="in_order")
    assert reply.json()["saved"] == 16


def test_another_timestamp_in_the_repeated_hour_is_right_or_refused(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN until timestamptz")
    meters.post("meter,ts,until\n1,2025-10-26 01:45,2025-10-26 02:00\n", "text/csv", **IN_ORDER)
    assert meters.count() == 0
    rows = "meter,ts,until\n1,2025-10-26 01:30,2025-10-26 01:45\n1,2025-10-26 01:45,2025-10-26 02:00\n"
    assert meters.post(rows, "text/csv", **IN_ORDER).status == 200
    assert meters.node.sql(f"SELECT (until - ts)::text FROM {meters.table}") == [("00:15:00",)] * 2


def test_another_timestamp_that_is_an_hour_off_its_usual_distance_is_not_misplaced(
        shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN received timestamptz")
    rows = "meter,ts,received\n1,2025-10-26 00:00,2025-10-26 00:01\n2,2025-10-26 01:59,2025-10-26 02:00\n"
    reply = meters.post(rows, "text/csv", **IN_ORDER)
    assert reply.status == 400 and "comes twice" in str(reply.json())
    assert meters.node.sql(f"SELECT 1 FROM {meters.table} WHERE received = '2025-10-26 00:00Z'") == []


def test_an_open_field_in_the_repeated_hour_is_not_restated_by_a_guess(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", open_column = 'extra'", view=False)
    rows = "meter,ts,until\n1,2025-10-26 01:30,2025-10-26 01:45\n1,2025-10-26 01:45,2025-10-26 02:00\n"
    meters.node.sql(f"CALL seal('{meters.table}', '2025-10-27')")
    meters.post(rows, "text/csv", zone="Europe/Berlin")
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN until timestamptz")
    meters.node.sql(f"CALL restate('{meters.table}', '2025-10-25', '2025-10-27')")
    assert meters.node.sql(f"SELECT (until - ts)::text, extra FROM {meters.table} ORDER BY ts") == [
        ("00:15:00", None), (None, {"until": "2025-10-26 02:00"})]
    assert meters.post(rows, "text/csv", **IN_ORDER).json()["duplicate"] == 2


def test_the_watermark_is_not_moved_to_the_later_of_two_times(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    meters.send(feed="north", zone="Europe/Berlin", progress="2025-10-26 02:30")
    with meters.node.connect() as connection:
        connection.execute("SET TIME ZONE 'Europe/Berlin'")
        with pytest.raises(psycopg.DataError, match="comes twice"):
            connection.execute(f"CALL seal('{meters.table}', '2025-10-26 02:45')".encode())
    meters.await_watermark("2025-10-26T00:30:00Z")
    meters.send(feed="north", progress="2025-10-26 02:40 Europe/Berlin")
    meters.await_watermark("2025-10-26T00:40:00Z")


def test_uploads_of_that_night_do_not_wait_for_one_another(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    meters = Meters(cluster[0], view=False)
    together = threading.Barrier(2)
    charged = 'millrace_client_input_bytes{of="compression_windows"}'

    def pieces(first: int) -> Iterator[bytes]:
        yield b"meter,ts\n"
        for begin, end in (0, 100_000), (100_000, 250_000):
            yield "".join(f"{first + meter},2025-10-26 01:30\n" for meter in range(begin, end)).encode()
            if begin == 0:  # Each has its part of the memory before either needs more.
                eventually(lambda: cluster[0].metric(charged) > 12 << 20)
                together.wait(60)

    def upload(first: int) -> int:
        with closing(http.client.HTTPConnection(meters.node.http_address, timeout=100)) as connection:
            connection.request("POST", meters.path(**IN_ORDER), pieces(first))
            return connection.getresponse().status

    with ThreadPoolExecutor(2) as pool:
        assert set(pool.map(upload, [0, 250_000])) <= {200, 503}  # A busy machine may give the latter.
