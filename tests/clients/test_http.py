"""SQL, subscriptions and the rest of the HTTP port."""

import itertools
import json
import re
import select
import socket
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from decimal import Decimal
from typing import Any

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, StrictMeters, at, next_with, reading, stream, subscribe


@pytest.fixture
def node(shared_cluster: Cluster) -> Node:
    return shared_cluster[0]


def exchange(node: Node, request: bytes) -> bytes:
    with socket.create_connection(("127.0.0.1", node.http_port), timeout=60) as client:
        client.sendall(request)
        return client.makefile("rb").read()


def test_sql_gives_columns_and_exact_values(node: Node) -> None:
    reply = node.http("/v1/sql", """
        SELECT 9007199254740993 AS n, 0.1234567890123456789012::numeric AS d, NULL::text AS t,
               timestamptz '2027-01-05 15:00+01' AS at, '{"a": [1]}'::jsonb AS j""")
    types = {"n": "bigint", "d": "numeric", "t": "text", "at": "timestamp with time zone", "j": "jsonb"}
    row = [9007199254740993, Decimal("0.1234567890123456789012"), None, "2027-01-05T14:00:00Z", {"a": [1]}]
    assert json.loads(reply.body, parse_float=Decimal) == {
        "columns": [{"name": name, "type": type_name} for name, type_name in types.items()],
        "rows": [row], "warnings": [], "command": "SELECT 1"}


def test_statements_of_one_body_share_a_session(node: Node) -> None:
    meters = StrictMeters(node, view=False)
    reply = node.http("/v1/sql", f"""SET millrace.on_error = 'aside';
        INSERT INTO {meters.table} (meter, ts, kw) VALUES (1, '{at(0)}', 1), (1, '{at(0)}', 2)""")
    assert reply.status == 200 and "1 conflict" in reply.json()["warnings"][0]["message"]


@pytest.mark.parametrize("sql, status, code", [
    ("SELEC 1", 400, "42601"), ("", 400, "42601"), ("SELECT 1 / 0", 400, "22012"),
    ("SELECT * FROM nothing", 404, "42P01"), ("SELECT 1" + " + 1" * 50_000, 400, "54001"),
    ("SELECT 1 IN (" + "1," * 2_000_000 + "1)", 400, "54000"),
    ("SELECT '" + "x" * (17 << 20) + "'", 400, "54000"), (b"SELECT '\xff'", 400, "22021"),
], ids=range(8))
def test_sql_errors_have_their_sqlstate(node: Node, sql: str | bytes, status: int, code: str) -> None:
    reply = node.http("/v1/sql", sql)
    assert (reply.status, reply.json()["error"]["code"]) == (status, code)


def test_an_error_that_quotes_a_header_is_still_json(node: Node) -> None:
    reply = node.http("/v1/subscribe?view=any", headers={"Last-Event-ID": "\xff"})
    assert (reply.status, reply.json()["error"]["message"]) == (400, '"?" is not a cursor')


def test_a_large_result_is_streamed_whole(node: Node) -> None:
    reply = node.http("/v1/sql", "SELECT n, repeat('x', 50) FROM generate_series(1, 200000) AS n")
    assert reply.headers["Transfer-Encoding"] == "chunked"
    assert [row[0] for row in reply.json()["rows"]] == list(range(1, 200_001))


def test_a_window_is_revised_and_then_final(node: Node) -> None:
    meters = StrictMeters(node)
    with subscribe(node, view=meters.view) as messages:
        meters.send(reading(1, 1), reading(2, 2), feed="north")
        first = next_with(messages, status="provisional")
        assert (first["window_start"], first["window_end"], len(first["rows"])) == (at(0), at(10), 2)
        meters.send(reading(1, 3, 4), feed="north")
        revised = next_with(messages, status="provisional")
        assert [(row["meter"], row["kw"]) for row in revised["rows"]] == [(1, 5)]
        assert revised["revision"] > first["revision"]
        meters.send(feed="north", progress=at(10))
        final = next_with(messages, status="final")
        assert sorted((row["meter"], row["kw"]) for row in final["rows"]) == [(1, 5), (2, 1)]
        next_with(messages, type="progress", final_through=at(10), waiting_for=["feed north"])


def test_a_subscription_starts_where_it_is_told_on_any_node(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    meters.send(*(reading(1, second) for second in range(0, 40, 10)), feed="north", progress=at(40))
    with subscribe(shared_cluster[0], view=meters.view, emit="final", since=at(10)) as messages:
        finals = [next_with(messages, type="window") for _ in range(3)]
    assert [final["window_end"] for final in finals] == [at(20), at(30), at(40)]
    with subscribe(shared_cluster[1], view=meters.view, after=finals[0]["cursor"], since=at(0)) as messages:
        assert next_with(messages, type="window")["window_end"] == at(30)
    with subscribe(shared_cluster[2], view=meters.view) as messages:
        assert next_with(messages, type="window")["window_end"] == at(40)


def test_server_sent_events_resume_every_view_from_the_last_id(node: Node) -> None:
    both = [StrictMeters(node), StrictMeters(node)]
    path = f"/v1/subscribe?view={both[0].view}&view={both[1].view}&emit=final&from={at(0)}"

    def read_windows(count: int, headers: dict[str, str]) -> tuple[list[tuple[str, str]], str]:
        windows: list[tuple[str, str]] = []
        last_id = ""
        with stream(node, path, {"Accept": "text/event-stream", **headers}) as response:
            assert response.headers["Content-Type"] == "text/event-stream"
            while len(windows) < count:
                field, _, value = response.readline().decode().rstrip("\n").partition(": ")
                last_id = value if field == "id" else last_id
                if field == "data" and (message := json.loads(value))["type"] == "window":
                    windows.append((message["view"], message["window_end"]))
        return windows, last_id

    last_id = ""
    for senders, second in [(both, 0), (both[:1], 10), (both[1:], 10)]:
        for meters in senders:
            meters.send(reading(1, second), feed="north", progress=at(second + 10))
        windows, last_id = read_windows(len(senders), {"Last-Event-ID": last_id})
        assert sorted(windows) == sorted((meters.view, at(second + 10)) for meters in senders)


def test_server_sent_events_resume_from_before_the_first_window(node: Node) -> None:
    meters = StrictMeters(node)
    path = f"/v1/subscribe?view={meters.view}&emit=final"
    with stream(node, path, {"Accept": "text/event-stream"}) as response:
        first_id = next(line for line in itertools.islice(response, 30) if line.startswith(b"id: "))
    meters.send(reading(1, 0), reading(1, 10), feed="north", progress=at(20))
    eventually(lambda: len(meters.finals()) == 2)
    with stream(node, path, {"Last-Event-ID": first_id[4:].decode().strip()}) as response:
        assert next_with(map(json.loads, response), type="window")["window_end"] == at(10)


def test_the_id_of_server_sent_events_keeps_up_while_no_window_has_rows(node: Node) -> None:
    meters = StrictMeters(node)
    meters.send(feed="north", progress=at(10))
    path = f"/v1/subscribe?view={meters.view}&emit=final"
    with stream(node, path, {"Accept": "text/event-stream"}) as response:
        ids = (line for line in itertools.islice(response, 60) if line.startswith(b"id: "))
        first_id = next(ids)
        meters.send(feed="north", progress=at(100))
        assert any(later_id != first_id for later_id in ids)


def test_a_dropped_view_ends_its_subscription_with_an_error(node: Node) -> None:
    meters = Meters(node)
    assert node.http(f"/v1/subscribe?view={meters.view}&after=nonsense").status == 400
    with subscribe(node, view=meters.view) as messages:
        node.sql(f"DROP MATERIALIZED VIEW {meters.view}")
        assert meters.view in next_with(messages, type="error")["error"]["message"]
        assert list(messages) == []
    assert node.http(f"/v1/subscribe?view={meters.view}").status == 404
    assert node.http("/v1/subscribe").status == 400


def test_a_subscriber_that_stops_reading_slows_nobody_and_misses_nothing(node: Node) -> None:
    meters = StrictMeters(node)
    ends = [at(second) for second in range(10, 90, 10)]

    def rows_by_window(messages: Iterator[Any]) -> Counter[str]:
        rows: Counter[str] = Counter()
        while rows[ends[-1]] < 20_000:
            message = next_with(messages, status="final")
            assert ("cursor" in message) != message["more"]
            rows[message["window_end"]] += len(message["rows"])
        return rows

    with (subscribe(node, view=meters.view, since=at(0)) as stalled,
          subscribe(node, view=meters.view, since=at(0)) as eager):
        for second in range(0, 80, 10):
            body = "meter,ts\n" + "".join(f"{meter},{at(second)}\n" for meter in range(20_000))
            assert meters.post(body, "text/csv", feed="north", progress=at(second + 10)).status == 200
        for messages in eager, stalled:
            assert list(rows_by_window(messages).items()) == [(end, 20_000) for end in ends]


def test_a_subscriber_that_leaves_is_forgotten(node: Node) -> None:
    meters = Meters(node)
    query = f"SELECT subscribers FROM millrace.views WHERE view_name = '{meters.view}'"
    with subscribe(node, view=meters.view):
        eventually(lambda: node.sql(query) == [(1,)])
    eventually(lambda: node.sql(query) == [(0,)])


@pytest.mark.parametrize("headers, status", [
    ({"Origin": "https://example.com"}, 403), ({"Origin": "null"}, 403), ({"Host": "example.com"}, 403),
    ({"Host": "127.0.0.1.example.com"}, 403), ({"Sec-Fetch-Site": "cross-site"}, 403),
    ({"Host": "localhost:7480", "Origin": "http://localhost:3000"}, 403),
    ({"Host": "localhost:7480", "Origin": "http://localhost:7480"}, 200), ({"Host": "[::1]:7480"}, 200),
])
def test_requests_made_for_another_site_are_refused(node: Node, headers: dict[str, str], status: int) -> None:
    assert node.http("/v1/sql", "SELECT 1", headers).status == status


def test_requests_may_be_pipelined_and_malformed_ones_end_the_connection(node: Node) -> None:
    post = b"POST /v1/sql HTTP/1.1\r\nContent-Length: 8\r\n\r\nSELECT 1"
    answer = exchange(node,
                      post + b"HEAD / HTTP/1.1\r\n\r\nGET /nothing HTTP/1.1\r\n\r\nnonsense\r\n\r\n" + post)
    assert re.findall(rb"HTTP/1.1 (\d+)", answer) == [b"200", b"200", b"404", b"400"]
    assert b"<html" not in answer
    assert exchange(node, b"GET /health HTTP/1.0\r\n\r\n").endswith(b'{"status":"ok"}\n')
    assert exchange(node, post.replace(b"1.1", b"1.0\r\nExpect: 100-continue")).startswith(b"HTTP/1.1 200")
    assert exchange(node, b"GET http://localhost/health HTTP/1.0\r\n\r\n").startswith(b"HTTP/1.1 200")
    assert exchange(node, b"GET http://elsewhere.invalid/ HTTP/1.0\r\n\r\n").startswith(b"HTTP/1.1 403")
    assert exchange(node, b"GET /" + b"x" * (1 << 20)).startswith(b"HTTP/1.1 400")


def test_unfinished_heads_share_a_limit(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "128MiB"])
    cluster.form()
    node = cluster[0]
    with ExitStack() as sockets:
        opened = [sockets.enter_context(socket.create_connection(("127.0.0.1", node.http_port)))
                  for _ in range(100)]
        for connection in opened:
            connection.sendall(b"GET / HTTP/1.1\r\nCookie: " + b"x" * 200_000)
        refused = select.select(opened, [], [], 60)[0]
        assert refused[0].recv(100).startswith(b"HTTP/1.1 503")
        assert node.http("/v1/sql", "SELECT 1").status == 200
    eventually(lambda: node.metric("millrace_large_statement_bytes") == 0)


def test_metrics_are_in_prometheus_form(node: Node) -> None:
    lines = node.http("/metrics").body.decode().splitlines()
    samples = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    assert all(re.fullmatch(r'[a-z_0-9]+(\{(\w+="[^"]*",?)+\})?', name) for name in samples)
    assert float(samples["process_cpu_seconds_total"]) > 0
    assert int(samples["process_resident_memory_bytes"]) > 1e6
    assert "# TYPE process_cpu_seconds_total counter" in lines


def test_a_node_says_to_try_again_until_it_is_ready(make_cluster: Callable[..., Cluster]) -> None:
    node = make_cluster()[0]
    node.start()
    for reply in node.http("/health"), node.http("/v1/sql", "SELECT 1"):
        assert reply.status == 503 and "Retry-After" in reply.headers and b"millrace init" in reply.body
