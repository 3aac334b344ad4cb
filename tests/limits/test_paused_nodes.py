"""Requests that wait: for a node that stands still, or for their own sender."""

import http.client
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from datetime import datetime, timedelta, timezone

import psycopg
import pytest

from harness.cluster import KERNEL_TICKS, Cluster, Node, eventually
from harness.meters import Meters, StrictMeters, at, ndjson, next_with, reading, subscribe

LONG_WAIT = 1.5  # Longer than a node may keep a request waiting and still take it for wanted.
STARTUP = b"\0\0\0\x17\0\3\0\0user\0millrace\0\0"
READY = b"Z\0\0\0\5I"
TERMINATE = b"X\0\0\0\4"


def connect(port: int) -> socket.socket:
    return socket.create_connection(("127.0.0.1", port), timeout=60)


def post(path: str, body: str) -> bytes:
    return f"POST {path} HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def query(sql: str) -> bytes:
    return b"Q" + (len(sql) + 5).to_bytes(4, "big") + sql.encode() + b"\0"


def log_in(node: Node) -> socket.socket:
    connection, answer = connect(node.sql_port), b""
    connection.sendall(STARTUP)
    while not answer.endswith(READY):
        answer += connection.recv(1)
    return connection


def half_close(connection: socket.socket, request: bytes) -> socket.socket:
    """A node cannot tell that from a close, and the test can see when it is done."""
    connection.sendall(request)
    connection.shutdown(socket.SHUT_WR)
    return connection


def rest_of(connection: socket.socket) -> bytes:
    with connection, connection.makefile("rb") as answer:
        return answer.read()


@contextmanager
def standing_still(node: Node) -> Iterator[None]:
    node.pause()
    try:
        yield
        time.sleep(LONG_WAIT)
    finally:
        node.resume()


@pytest.fixture
def meters(cluster: Cluster) -> Meters:
    return StrictMeters(cluster[2])


def test_a_resumed_node_drops_what_its_clients_gave_up(meters: Meters) -> None:
    node, insert = meters.node, f"INSERT INTO {meters.table} (meter, ts) VALUES (1, '{at(0)}')"
    session, patient, leaving = log_in(node), log_in(node), log_in(node)
    with standing_still(node):
        given_up = [half_close(connect(node.http_port), post("/v1/sql", insert)),
                    half_close(connect(node.http_port), post(meters.path(feed="f"), ndjson([reading(2, 0)]))),
                    half_close(connect(node.sql_port), STARTUP + query(insert)),
                    half_close(session, query(insert) + TERMINATE)]
        patient.sendall(query("SELECT 6 * 7") + TERMINATE)
        half_close(leaving, TERMINATE)
    assert rest_of(leaving) == b""
    assert [b"closed meanwhile" in rest_of(connection) for connection in given_up] == [True] * 4
    assert b"SELECT 1" in rest_of(patient)
    meters.save(reading(3, 0))
    assert meters.count() == 1


def test_a_statement_given_up_at_the_end_of_a_pause_is_dropped(meters: Meters) -> None:
    for _ in range(3):
        session = log_in(meters.node)
        meters.node.pause()
        session.sendall(query(f"INSERT INTO {meters.table} (meter, ts) VALUES (1, '{at(0)}')"))
        time.sleep(LONG_WAIT)
        half_close(session, TERMINATE)
        meters.node.resume()
        assert b"closed meanwhile" in rest_of(session)


@pytest.mark.parametrize("way", ["http", "sql", "sql with its login"])
def test_a_statement_that_arrives_with_its_close_is_dropped(meters: Meters, way: str) -> None:
    """As from a link that stalled until its client had given up."""
    node, drop = meters.node, f"DROP TABLE {meters.table} CASCADE"
    meters.save(reading(1, 0))
    if way == "http":
        connection, request = connect(node.http_port), post("/v1/sql", drop)
    elif way == "sql":
        connection, request = log_in(node), query(drop) + TERMINATE
    else:
        connection, request = connect(node.sql_port), STARTUP + query(drop)
    connection.sendall(request, socket.MSG_MORE)
    assert b"closed meanwhile" in rest_of(half_close(connection, b""))
    assert meters.count() == 1


def test_a_statement_that_a_link_delays_runs_after_its_second_try(cluster: Cluster) -> None:
    """No server can tell it from a statement that was sent just now."""
    script = "DROP TABLE IF EXISTS u; CREATE TABLE u (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts')"

    def delay_a_statement() -> bytes:
        delayed, request = log_in(cluster[2]), query(script) + TERMINATE
        delayed.sendall(request[:10])
        cluster[0].sql(script)
        eventually(lambda: cluster[0].http("/v1/tables/u/records", f"ts\n{at(0)}\n").status == 200)
        delayed.sendall(request[10:])
        return rest_of(delayed)

    # A node that the machine pauses meanwhile can tell.
    eventually(lambda: b"stood still" not in delay_a_statement())
    assert cluster[0].sql("SELECT count(*) FROM u") == [(0,)]


@pytest.mark.parametrize("way", ["http", "sql", "read before"])
def test_a_statement_that_outlives_a_pause_does_not_undo_its_second_try(cluster: Cluster, way: str) -> None:
    """The client's close never reaches the node."""
    script = """DROP TABLE IF EXISTS u; CREATE TABLE u (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1)"""
    sound, paused = cluster[0], cluster[2]
    connection = connect(paused.http_port) if way == "http" else log_in(paused)
    if way == "read before":
        gate = StrictMeters(sound)
        gate.save(reading(1, 0), feed="f")
        final = f"SELECT kw FROM subscribe('{gate.view}', emit => 'final', since => '{at(0)}') LIMIT 1"
        connection.sendall(query(f"{final}; {script}") + TERMINATE)
        eventually(lambda: sound.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'SELECT kw%'"))
    with standing_still(paused):
        if way != "read before":
            connection.sendall(post("/v1/sql", script) if way == "http" else query(script) + TERMINATE)
        eventually(lambda: sound.http("/v1/sql", script).status == 200)
        eventually(lambda: sound.http("/v1/sql", f"INSERT INTO u VALUES (1, '{at(0)}')").status == 200)
        if way == "read before":
            gate.save(feed="f", progress=at(10))
    if way == "http":
        with connection:
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert b"57P03" in response.read()
    else:
        assert b"57P03" in rest_of(connection)
    assert sound.sql("SELECT count(*) FROM u") == [(1,)]


def test_statements_that_outlive_a_pause_run_if_no_other_node_has_had_any(cluster: Cluster) -> None:
    cluster.await_health()
    session = log_in(cluster[2])
    with standing_still(cluster[2]):
        session.sendall(query("CREATE VIEW a AS SELECT 1") + query("CREATE VIEW b AS SELECT 2") + TERMINATE)
    assert rest_of(session).count(b"CREATE VIEW") == 2


def test_a_client_that_connects_just_after_a_pause_is_not_refused(cluster: Cluster) -> None:
    cluster.await_health()
    with standing_still(cluster[2]):
        eventually(lambda: cluster[0].http("/v1/sql", "CREATE OR REPLACE VIEW a AS SELECT 1").status == 200)
    cluster[2].http("/health")
    logged = len(cluster[2].log.read_text())
    time.sleep(KERNEL_TICKS)
    response = cluster[2].http("/v1/sql", "CREATE VIEW b AS SELECT 2")
    assert response.status == 200 or "stood still for" in cluster[2].log.read_text()[logged:]


def test_a_client_may_close_its_end_behind_slow_statements(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0])
    insert = f"INSERT INTO {meters.table} (meter, ts) VALUES (1, '{at(0)}')"
    script = (query("SET statement_timeout = 100")
              + query("SELECT count(*) FROM generate_series(1, 1000000000000)") * 15
              + query("SET statement_timeout = 0 -- " + "x" * 20_000) + query(insert) + TERMINATE)
    # On a busy machine a node may really stand still, and then refuses that try.
    eventually(lambda: b"INSERT 0 1" in rest_of(half_close(log_in(meters.node), script)))
    upload = post(meters.path(), ndjson([reading(2, 0)]))
    eventually(lambda: b"200 OK" in rest_of(half_close(connect(meters.node.http_port), upload)))


@pytest.mark.parametrize("kept_alive, trickles", [(False, True), (True, False), (True, True)])
def test_now_is_when_the_request_arrived(meters: Meters, kept_alive: bool, trickles: bool) -> None:
    meters.save(feed="f", progress=at(0))
    with closing(http.client.HTTPConnection(meters.node.http_address, timeout=60)) as connection:
        if kept_alive:
            connection.request("GET", "/health")
            connection.getresponse().read()
        with standing_still(meters.node):
            connection.request("POST", meters.path(feed="f", progress="now"),
                               headers={"Content-Length": str(int(trickles))})
            time.sleep(2 * LONG_WAIT)
            still_paused_at = datetime.now(timezone.utc)
            time.sleep(0.2)
            connection.send(b"\n" * trickles)
        connection.getresponse().read()
    watermark = eventually(lambda: (mark := meters.watermark()) != at(0) and mark)
    assert datetime.fromisoformat(str(watermark)) + timedelta(seconds=5) < still_paused_at


def test_a_feed_goes_on_without_a_stalled_request_and_finals_say_so(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", feed_timeout = '1 second'", partitions=1)
    meters.save(reading(1, 0), feed="f", progress=at(0))
    first, rest = ndjson([reading(1, 1)]), ndjson([reading(2, 2)])
    with connect(meters.node.http_port) as stalled:
        stalled.sendall(post(meters.path(feed="f"), first + rest)[:-len(rest)])
        eventually(lambda: meters.count() == 2)
        eventually(lambda: meters.send(reading(1, 21), feed="f", progress=at(30)).status == 200, 30)
        meters.save(reading(1, 41), feed="f", progress=at(50))
        stalled.sendall(rest.encode())
        response = http.client.HTTPResponse(stalled)
        response.begin()
        assert response.status == 422 and meters.aside() == [("late",)]
    meters.save(reading(1, 61), feed="f", progress=at(70))
    with subscribe(meters.node, view=meters.view, since=at(0)) as messages:
        finals = [next_with(messages, status="final") for _ in range(4)]
    assert [final["missing_feeds"] for final in finals] == [["f"], ["f"], ["f"], []]


@pytest.mark.parametrize("is_closed", [False, True])
def test_finals_name_a_stalled_request_though_its_feed_has_been_away(shared_cluster: Cluster,
                                                                     is_closed: bool) -> None:
    meters = StrictMeters(shared_cluster[0], ", feed_timeout = '1 second'", partitions=1)
    meters.save(feed="f", progress=at(0))
    first, rest = ndjson([reading(1, 1)]), ndjson([reading(2, 2)])
    state = f"SELECT state FROM millrace.feeds WHERE table_name = '{meters.table}' AND feed = 'f'"

    def is_silent() -> bool:
        meters.save(feed="g", progress=at(0))
        return meters.node.sql(state) == [("silent",)]

    meters.save(feed="g", progress=at(0))
    with connect(meters.node.http_port) as stalled:
        stalled.sendall(post(meters.path(feed="f"), first + rest)[:-len(rest)])
        eventually(lambda: meters.count() == 1)
        eventually(is_silent)
        meters.save(feed="f", progress=at(30))
        if is_closed:
            meters.node.sql(f"CALL close_feed('{meters.table}', 'f')")
        else:
            eventually(is_silent)
            meters.save(feed="f", progress=at(30))
        meters.save(feed="g", progress=at(30))
        with subscribe(meters.node, view=meters.view, since=at(0)) as messages:
            assert "f" in next_with(messages, status="final")["missing_feeds"]


def test_finals_do_not_name_a_stalled_request_that_ended_in_time(shared_cluster: Cluster) -> None:
    for _ in range(2):  # On a busy machine it may not be passed.
        meters = StrictMeters(shared_cluster[0], ", feed_timeout = '1 second'", partitions=1)
        meters.save(feed="f", progress=at(0))
        first, rest = ndjson([reading(1, 1)]), ndjson([reading(2, 2)])
        with connect(meters.node.http_port) as stalled:
            stalled.sendall(post(meters.path(feed="f"), first + rest)[:-len(rest)])
            eventually(meters.count)
            time.sleep(2 * LONG_WAIT)
            meters.save(*(reading(meter, 4) for meter in range(5)), feed="f")
            stalled.sendall(rest.encode())
            http.client.HTTPResponse(stalled).begin()
        meters.save(feed="f", progress=at(10))
        with subscribe(meters.node, view=meters.view, since=at(0)) as messages:
            if next_with(messages, status="final")["missing_feeds"]:
                pytest.fail("the watermark had not passed the request")


def test_an_upload_that_waits_for_memory_is_not_taken_for_stalled(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    node = cluster[0]
    meters, other = StrictMeters(node, ", feed_timeout = '1 second'"), StrictMeters(node, view=False)

    def compressed(note: str) -> bytes:
        rows = ndjson(reading(meter, 1, note=note) for meter in range(20_000))
        return subprocess.check_output(["zstd", "--long=25"], input=rows.encode())

    def metric(name: str) -> int:
        return node.metric(f'millrace_client_input_{name}{{of="compression_windows"}}')

    with connect(node.http_port) as slow, ThreadPoolExecutor(1) as pool:
        slow.sendall(post(other.path(), " " * 999_999)[:-999_999] + compressed("")[:100])
        eventually(lambda: metric("bytes"))
        waiting = pool.submit(node.http, meters.path(feed="f"), compressed("a"))
        eventually(lambda: metric("refusals_total") or waiting.done())
        time.sleep(2 * LONG_WAIT)
        meters.send(feed="f", progress=at(10))
        slow.close()
        assert waiting.result().json().get("saved") == 20_000


def long_records(node: Node, metric: str) -> int:
    return node.metric(f'millrace_client_input_{metric}{{of="long_records"}}')


@contextmanager
def no_room_for_long_records(node: Node) -> Iterator[Callable[[], None]]:
    """Two slow uploads take that of 128 MiB. They keep it for as long as the result is called."""
    path = StrictMeters(node, view=False).path()
    with connect(node.http_port) as first, connect(node.http_port) as second:
        def keep() -> None:
            time.sleep(0.25)
            for slow in first, second:
                slow.sendall(b"x" * 16_384)

        for slow in first, second:
            slow.sendall(post(path, '{"note": "' + "x" * 999_999)[:-400_000])
        eventually(lambda: long_records(node, "bytes") == (128 << 20) // 16)
        yield keep


def copy_a_long_row(meters: Meters, setting: str) -> None:
    with meters.node.connect() as connection:
        connection.execute(f"SET {setting}".encode())
        with connection.cursor().copy(f"COPY {meters.table} (meter, ts, note) FROM STDIN".encode()) as copy:
            copy.write(f"1\t{at(1)}\t")
            for _ in range(110):
                copy.write("y" * 8192)
            copy.write("\n")


def test_a_copy_that_waits_for_memory_is_not_taken_for_stalled(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "128MiB"])
    cluster.form()
    meters = StrictMeters(cluster[0], ", feed_timeout = '2 seconds'")  # More than one stall can count for.
    meters.save(feed="f", progress=at(0))
    with ThreadPoolExecutor(1) as pool, no_room_for_long_records(meters.node) as keep:
        waiting = pool.submit(copy_a_long_row, meters, "millrace.feed = 'f'")
        eventually(lambda: long_records(meters.node, "refusals_total") or waiting.done())
        for _ in range(16):
            keep()
            meters.save(feed="g", progress=at(30))
    waiting.result()
    assert meters.count() == 1


@pytest.mark.parametrize("timeout", ["1s", "0"])
def test_a_copy_that_waits_for_memory_obeys_its_timeout_or_a_cancel(make_cluster: Callable[..., Cluster],
                                                                    timeout: str) -> None:
    cluster = make_cluster(arguments=["--memory", "128MiB"])
    cluster.form()
    meters = Meters(cluster[0])
    with ThreadPoolExecutor(1) as pool, no_room_for_long_records(meters.node) as keep:
        waiting = pool.submit(copy_a_long_row, meters, f"statement_timeout = '{timeout}'")
        eventually(lambda: long_records(meters.node, "refusals_total") or waiting.done())
        if timeout == "0":
            cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'COPY%'"
            eventually(lambda: cluster[1].sql(cancel))
        while not waiting.done():
            keep()
    assert isinstance(waiting.exception(), psycopg.errors.QueryCanceled)


def test_a_request_on_an_older_connection_opens_a_closed_feed(cluster: Cluster, meters: Meters) -> None:
    meters.save(reading(1, 0), feed="f")
    with standing_still(meters.node):
        connection = connect(meters.node.http_port)
        time.sleep(LONG_WAIT)
        close = f"CALL close_feed('{meters.table}', 'f')"
        eventually(lambda: cluster[0].http("/v1/sql", close).status == 200)
        time.sleep(LONG_WAIT)
        connection.sendall(post(meters.path(feed="f"), ndjson([reading(1, 0)])))
    with connection:
        eventually(lambda: ("f", "open") in cluster[0].sql("SELECT feed, state FROM millrace.feeds"), 30)
