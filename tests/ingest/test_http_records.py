"""What happens to a record that is sent over HTTP."""

import gzip
import http.client
import json
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing
from decimal import Decimal
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, StrictMeters, at, ndjson, reading


@pytest.fixture
def meters(shared_cluster: Cluster) -> Meters:
    return StrictMeters(shared_cluster[0])


def test_a_record_is_saved_once_through_any_node(meters: Meters, shared_cluster: Cluster) -> None:
    reply = meters.send(reading(1, 0), reading(2, 0), reading(1, 0))
    assert reply.status == 200
    assert reply.json() == {"saved": 2, "duplicate": 1, "aside": [], "unacknowledged": []}
    meters.node = shared_cluster[1]
    reply = meters.send(reading(2, 0), reading(3, 0), feed="other")
    assert (reply.status, reply.json()["saved"], reply.json()["duplicate"]) == (200, 1, 1)
    assert meters.count() == 3


def test_rows_set_aside_are_listed_and_are_an_error_unless_expected(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", retention = '1 day'")
    assert meters.send(reading(1, 0)).status == 200
    meters.node.sql(f"CALL seal('{meters.table}', timestamptz '{at(60)}')")
    eventually(lambda: meters.send(reading(9, -200_000)).json()["aside"] == [{"row": 1, "reason": "expired"}])
    records = [reading(1, 0), reading(2, 0), reading(3, 90), reading(3, 90, 2), reading(4, 99_999)]
    aside = [{"row": 2, "reason": "late"}, {"row": 4, "reason": "conflict"}, {"row": 5, "reason": "future"}]

    reply = meters.send(*records, feed="north")
    assert reply.status == 422
    assert reply.json()["aside"] == aside and (reply.json()["saved"], reply.json()["duplicate"]) == (1, 1)
    assert all(f"1 {reason}" in reply.json()["error"]["message"] for reason in ("late", "conflict", "future"))

    reply = meters.send(*records, feed="north", on_error="aside")
    assert (reply.status, reply.json()["aside"], "error" in reply.json()) == (207, aside, False)
    assert [row for row in meters.aside("meter, aside_reason, aside_feed") if row[0] != 9] == [
        (2, "late", "north"), (3, "conflict", "north"), (4, "future", "north")]
    assert meters.count() == 2


def test_an_invalid_row_stops_the_request_and_the_mended_file_can_be_sent_whole(meters: Meters) -> None:
    lines = ["meter,ts,kw", *(f"{second},{at(second)},1" for second in range(100))]
    reply = meters.post("\n".join([*lines, f"7,{at(0)},much"]), "text/csv", feed="north")
    assert (reply.status, reply.json()["error"]["code"]) == (400, "22P02")
    assert 'line 102, column "kw"' in reply.json()["error"]["message"]
    assert "unacknowledged" not in reply.json(), "rows that were not read cannot be listed"
    assert meters.watermark() is None
    assert meters.post("\n".join([*lines, f"7,{at(0)},2"]), "text/csv", feed="north").status == 200
    assert meters.count() == 101


@pytest.mark.slow
def test_a_sender_that_reads_only_after_a_long_upload_hears_of_its_invalid_row(meters: Meters) -> None:
    first, more = b"meter,ts\nn/a,n/a\n", f"1,{at(1)}\n".encode() * 1000
    pieces = 140  # For longer than a node discards what has no stated length.

    def body() -> Iterator[bytes]:
        yield first
        for _ in range(pieces):
            time.sleep(0.25)
            yield more

    with closing(http.client.HTTPConnection(meters.node.http_address, timeout=60)) as connection:
        headers = {"Content-Type": "text/csv", "Content-Length": str(len(first) + pieces * len(more))}
        connection.request("POST", meters.path(), body(), headers)
        assert connection.getresponse().status == 400


def test_invalid_rows_can_be_set_aside_with_their_text(meters: Meters) -> None:
    body = ndjson([reading(1, 0)]) + "not json\n" + ndjson([{"meter": 2}, reading(3, 0)])
    reply = meters.post(body, "application/x-ndjson", on_error="aside")
    assert (reply.status, reply.json()["saved"]) == (207, 2)
    assert reply.json()["aside"] == [{"row": 2, "reason": "invalid"}, {"row": 3, "reason": "invalid"}]
    assert 'line 3, column "ts"' in reply.json()["causes"][1]["message"]
    assert meters.aside("aside_raw, aside_reason") == [("not json", "invalid"), ('{"meter": 2}', "invalid")]


def test_every_format_gives_the_same_record(meters: Meters) -> None:
    record: dict[str, Any]
    record = {"meter": 2**63 - 1, "ts": "2020-03-01T10:00:00.5Z", "kw": 1.25, "note": 'é "a"\nb'}
    csv = f'\ufeffNote;KW;TS;Meter\r\n"é ""a""\nb";1.25;2020-03-01 11:00:00.500+01;{2**63 - 1}'
    zstd = subprocess.run(["zstd"], input=csv.encode(), capture_output=True, check=True).stdout
    assert meters.send(record).json()["saved"] == 1
    for reply in [
            meters.post(json.dumps([record], indent=2), "application/json; charset=utf-8"),
            meters.post(csv, "text/csv"),
            meters.node.http(meters.path(), csv),
            meters.node.http(meters.path(), zstd, {"Content-Type": "text/csv", "Content-Encoding": "zstd"}),
            meters.node.http(meters.path(), gzip.compress(ndjson([record]).encode()),
                             {"Content-Encoding": "gzip"}),
            meters.send({**record, "ts": 1583056800500}, epoch="ms"),
            meters.send({**record, "ts": 1583056800.5}, epoch="s"),
    ]:
        assert (reply.status, reply.json()["duplicate"]) == (200, 1), reply.body
    assert meters.node.sql(f"SELECT meter, kw, note FROM {meters.table}") == [
        (2**63 - 1, Decimal("1.25"), record["note"])]
    assert "epoch" in meters.send({**record, "ts": 1583056800}).json()["error"]["message"]


def test_undeclared_fields_need_an_open_column(meters: Meters) -> None:
    record = reading(1, 0, firmware={"major": 2})
    reply = meters.send(record)
    assert reply.status == 400 and '"firmware"' in reply.json()["error"]["message"]
    open_meters = Meters(meters.node, ", open_column = 'extra'", view=False)
    assert open_meters.send(record).status == 200
    assert meters.node.sql(f"SELECT extra FROM {open_meters.table}") == [({"firmware": {"major": 2}},)]


def test_oversized_and_deeply_nested_records_are_refused(meters: Meters) -> None:
    bomb = gzip.compress(b'{"note": "' + b"x" * (200 << 20), 1)
    deep = '{"meter": 1, "extra": ' + "[" * 100_000 + "]" * 100_000 + "}"
    for body, cause in [(bomb, "1 MiB"), (deep.encode(), "64 levels")]:
        reply = meters.post(body, "application/x-ndjson")
        assert reply.status == 400 and cause in reply.json()["error"]["message"]


def test_progress_may_be_stated_without_records(meters: Meters) -> None:
    assert meters.send(feed="north", progress=at(30)).status == 200
    eventually(lambda: meters.watermark() == at(30))
    assert meters.send(feed="north", progress=at(99_999)).status == 400
    assert meters.send(feed="north", progress="now").status == 200
    eventually(lambda: str(meters.watermark()) > at(3000))


def test_a_long_body_sorted_by_meter_loses_nothing(meters: Meters) -> None:
    def pieces() -> Iterator[bytes]:
        times = [at(second) for second in range(1000)]
        yield b"meter,ts,kw\n"
        for meter in range(300):
            yield "".join(f"{meter},{time},1\n" for time in times).encode()
        yield f"0,{at(0)},2\n".encode()

    with closing(http.client.HTTPConnection(meters.node.http_address)) as connection:
        connection.request("POST", meters.path(), pieces(), {"Content-Type": "text/csv"})
        reply = json.load(connection.getresponse())
    assert (reply["saved"], reply["aside"]) == (300_000, [{"row": 300_001, "reason": "conflict"}])


def test_records_are_saved_while_the_body_is_still_coming(meters: Meters) -> None:
    line = ndjson([reading(1, 0)])
    with socket.create_connection(("127.0.0.1", meters.node.http_port)) as sender:
        sender.sendall(f"POST {meters.path()} HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
                       "Transfer-Encoding: chunked\r\n\r\n".encode())
        assert sender.recv(1000).startswith(b"HTTP/1.1 100")
        sender.sendall(f"{len(line):x}\r\n{line}\r\n".encode())
        eventually(lambda: meters.count() == 1)


def test_mistaken_requests_say_what_is_wrong(meters: Meters) -> None:
    for reply, status, words in [
        (meters.node.http("/v1/tables/nothing/records", ""), 404, '"nothing" does not exist'),
        (meters.node.http(f"/v1/tables/{meters.view}/records", ""), 400, "not a stream table"),
        (meters.node.http(meters.path()), 405, "POST"),
        (meters.post("<a/>", "application/xml"), 415, "text/csv"),
        (meters.send(fead="north"), 400, '"fead"'),
        (meters.send(on_error="skip"), 400, '"skip"'),
        (meters.send(epoch="ns"), 400, "ns"),
        (meters.send(progress="soon"), 400, "soon"),
    ]:
        assert reply.status == status and words in reply.json()["error"]["message"], reply.body


@pytest.mark.slow
def test_without_a_majority_rows_are_unacknowledged_and_safe_to_send_again(cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0])
    records = [reading(meter, 0) for meter in range(20)]
    cluster[1].kill()
    cluster[2].kill()
    waits = []
    for _ in range(3):
        began = time.monotonic()
        reply = meters.send(*records)
        waits.append(time.monotonic() - began)
        assert (reply.status, reply.json()["unacknowledged"]) == (503, list(range(1, 21)))
        assert "Retry-After" in reply.headers and reply.json()["error"]["code"] == "57P03"
    assert sorted(waits)[1] < 5 and max(waits) < 15, "a busy machine may stretch one of them"
    reply = meters.send(feed="north", progress=at(5))
    assert (reply.status, reply.json()["unacknowledged"]) == (503, [])
    cluster[1].start()
    cluster[2].start()
    eventually(lambda: meters.send(*records).status == 200)
    assert meters.count() == 20


@pytest.mark.parametrize("word", ["", "n/a", "k. A. & -"])
def test_the_advice_on_a_word_for_null_can_be_put_in_the_url(cluster: Cluster, word: str) -> None:
    cluster[0].sql("CREATE TABLE t (ts timestamptz PRIMARY KEY, v int) WITH (event_time = 'ts')")
    record = json.dumps({"ts": "2026-01-05T10:00:00Z", "v": word}) + "\n"
    advice = cluster[0].http("/v1/tables/t/records", record).json()["error"]["message"].split(" give ")[1]
    assert cluster[0].http(f"/v1/tables/t/records?{advice}", record).status == 200
    assert cluster[0].sql("SELECT v FROM t") == [(None,)]


def test_a_table_with_a_long_name_shows_its_records_set_aside(cluster: Cluster) -> None:
    create = "CREATE TABLE {} (ts timestamptz PRIMARY KEY, v int) WITH (event_time = 'ts', partitions = 1)"
    for name in ("a" * size for size in (57, 58, 62)):
        cluster[0].sql(create.format(name))
        cluster[0].http(f"/v1/tables/{name}/records", f"ts,v\n2026-01-05Z,1\n2026-01-05Z,{len(name)}\n")
        assert cluster[0].sql(f"SELECT v, aside_reason FROM {name}_aside") == [(len(name), "conflict")]
    with pytest.raises(psycopg.errors.NameTooLong):
        cluster[0].sql(create.format("a" * 63))
    cluster[0].sql(f"CREATE TABLE {'b' * 63} (v int)")
    cluster[0].sql(create.format("IF NOT EXISTS " + "b" * 63))
