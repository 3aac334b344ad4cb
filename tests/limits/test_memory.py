"""No kind of load takes a node past its --memory."""

import http.client
import itertools
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from harness.cluster import PROGRAM, Cluster, Node, eventually
from harness.meters import stream

LIMIT_BYTES = 256 << 20
SECONDS = 4
TABLE = """CREATE TABLE t (id bigint, ts timestamptz, sender int, note text, PRIMARY KEY (id, sender, ts))
           WITH (event_time = 'ts', partitions = 8, zone = 'UTC')"""
HEADER = b"id,ts,sender,note\n"
WINDOW_END = b'"more":false'


@pytest.fixture
def small(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(arguments=["--memory", LIMIT_BYTES, "--threads", 16])
    cluster.form()
    cluster[0].sql(TABLE)
    cluster.await_health()
    return cluster


def assert_within_limit(cluster: Cluster) -> None:
    peaks = [node.metric("millrace_process_resident_peak_bytes") for node in cluster.nodes]
    assert 0 < max(peaks) <= LIMIT_BYTES


def bodies(sender: int, rows: int, note: bytes = b"ok") -> Iterator[bytes]:
    """Each has new records. Long notes differ, so that none is stored only once."""
    lines = b"".join(b"%d,@,%d,%s%d\n" % (row, sender, note, row * (len(note) > 2)) for row in range(rows))
    for number in itertools.count():
        yield lines.replace(b"@", b"2024-01-01 00:00:%09.6f" % (number / 1000))


def post_for_a_while(node: Node, requests: Iterable[bytes], query: str = "") -> int:
    """Returns how many succeeded. A node may refuse all, but only with a status that says to try again."""
    connection = http.client.HTTPConnection(node.http_address, timeout=120)
    end = time.monotonic() + SECONDS
    done = 0
    for body in requests:
        connection.request("POST", f"/v1/tables/t/records?{query}", body)
        response = connection.getresponse()
        reply = response.read()
        assert response.status in (200, 207, 429, 503), reply[-300:]
        done += response.status < 300
        if time.monotonic() >= end:
            break
    connection.close()
    return done


def side_by_side(count: int, work: Callable[[int], int]) -> list[int]:
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(work, range(count)))


def assert_progress(cluster: Cluster, load: Callable[[], int]) -> None:
    """Some request must succeed, unless the nodes have counted a stall or an election during this try."""
    for _ in range(5):
        before = cluster.disturbances()
        if load() > 0:
            return
        assert cluster.disturbances() > before, "every request was refused"
    pytest.fail("the load keeps disturbing the cluster")


@pytest.mark.parametrize("senders, rows, note_bytes", [
    (32, 100_000, 2), (1000, 3000, 2), (8, 20, 900_000), (200, 1, 900_000), (32, 2000, 2000)])
def test_senders_that_never_pause(small: Cluster, senders: int, rows: int, note_bytes: int) -> None:
    assert_progress(small, lambda: sum(side_by_side(senders, lambda sender: post_for_a_while(
        small[0], (HEADER + body for body in bodies(sender, rows, b"x" * note_bytes)), f"feed=f{sender}"))))
    assert_within_limit(small)


@pytest.mark.parametrize("rows", [next(bodies(0, 4000)), b"x\n" * 1000], ids=["valid", "invalid"])
def test_senders_whose_rows_are_not_acknowledged(small: Cluster, rows: bytes) -> None:
    with ExitStack() as stack:
        senders = [http.client.HTTPConnection(small[0].http_address, timeout=120) for _ in range(1000)]
        for node in small.nodes[1:]:
            node.pause()
        for sender in senders:
            stack.callback(sender.close)
            sender.request("POST", "/v1/tables/t/records?on_error=aside", HEADER + rows)
        assert {sender.getresponse().status for sender in senders} <= {429, 503}
    assert 0 < small[0].metric("millrace_process_resident_peak_bytes") <= LIMIT_BYTES


def test_copy_in_large_messages(small: Cluster) -> None:
    def copy(sender: int) -> int:
        with small[0].connect() as connection:
            connection.pgconn.exec_(b"COPY t FROM STDIN CSV")
            connection.pgconn.nonblocking = 0
            connection.pgconn.put_copy_data(b"".join(itertools.islice(bodies(sender, 15_000), 100)))
            connection.pgconn.put_copy_end()
            result = connection.pgconn.get_result()
            assert result and not result.error_message and not connection.pgconn.get_result()
            return result.command_tuples or 0

    assert side_by_side(3, copy) == [1_500_000] * 3
    assert_within_limit(small)


def test_compressed_bodies_with_large_windows(small: Cluster) -> None:
    body = subprocess.check_output(["zstd", "--long=25"], input=HEADER + next(bodies(0, 400, b"x" * 100_000)))
    assert_progress(small, lambda: sum(side_by_side(
        20, lambda _: post_for_a_while(small[0], itertools.repeat(body)))))
    assert_within_limit(small)


@pytest.mark.slow
def test_a_body_that_finds_no_room_is_not_taken_for_saved(small: Cluster) -> None:
    body = subprocess.check_output(["zstd", "--long=25"], input=HEADER + next(bodies(0, 20_000)))
    rows = b"".join(b"%d,2024-01-01Z,1,%s\n" % (row, os.urandom(500).hex().encode()) for row in range(8000))
    steady = subprocess.check_output(["zstd", "--long=25"], input=HEADER + rows)
    head = b"POST /v1/tables/t/records HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9999999\r\n\r\n"
    with socket.create_connection(("127.0.0.1", small[0].http_port)) as slow, ThreadPoolExecutor(1) as pool:
        slow.sendall(head + steady[:100])
        eventually(lambda: small[0].metric('millrace_client_input_bytes{of="compression_windows"}') > 0)
        waiting = pool.submit(small[0].http, "/v1/tables/t/records", body)
        for at in itertools.takewhile(lambda _: not waiting.done(), itertools.count(100, 10_000)):
            slow.sendall(steady[at:at + 10_000])
            time.sleep(0.2)
    reply = waiting.result()
    assert (reply.status, "Retry-After" in reply.headers) == (429, True)
    assert "unacknowledged" not in reply.json()


def test_bodies_of_invalid_rows(small: Cluster) -> None:
    body = HEADER + b"x\n1,2024-01-01Z,1,\n" * 300_000
    side_by_side(8, lambda _: post_for_a_while(small[0], [body], "on_error=aside"))
    assert_progress(small, lambda: post_for_a_while(small[0], [body], "on_error=aside"))
    assert_within_limit(small)


def open_many(stack: ExitStack, node: Node, count: int, request: bytes) -> None:
    for _ in range(count):
        client = stack.enter_context(socket.create_connection(("127.0.0.1", node.http_port), timeout=60))
        client.settimeout(1)
        with suppress(OSError):
            client.sendall(request)


@pytest.mark.parametrize("start", [
    b"POST /v1/tables/t/records HTTP/1.1\r\nContent-Length: 9999999\r\n\r\n" + HEADER + b"x" * 900_000,
    b"POST /v1/sql HTTP/1.1\r\nContent-Length: 9999999\r\n\r\n" + b" " * 500_000,
    b"GET / HTTP/1.1\r\nCookie: " + b"x" * 250_000], ids=["record", "statement", "head"])
def test_senders_that_stall(small: Cluster, start: bytes) -> None:
    with ExitStack() as stack:
        open_many(stack, small[0], 1000, start)
        assert small[0].http("/v1/tables/t/records", HEADER + next(bodies(0, 1000))).status == 200
    assert_within_limit(small)


@pytest.mark.parametrize("request_line", [
    b"GET /v1/subscribe?view=v&from=2020-01-01 HTTP/1.1\r\n\r\n",
    b"POST /v1/sql HTTP/1.1\r\nContent-Length: 15\r\n\r\nSELECT * FROM t"], ids=["subscribers", "queries"])
def test_readers_that_stall(small: Cluster, request_line: bytes) -> None:
    node = small[0]
    node.sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, id, count(*)
                FROM TUMBLE(t, ts, INTERVAL '1 second') GROUP BY window_end, id""")
    lines = next(bodies(0, 20_000))
    node.http("/v1/tables/t/records",
              HEADER + b"".join(lines.replace(b":00.", b":%02d." % second) for second in range(40)))
    node.sql("CALL seal('t', now())")
    with ExitStack() as stack:
        open_many(stack, node, 300, request_line)
        time.sleep(SECONDS)
    assert_within_limit(small)


def create_wide_view(node: Node) -> None:
    node.sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, id, max(note)
                FROM TUMBLE(t, ts, INTERVAL '1 second') GROUP BY window_end, id""")


def close_three_large_windows(node: Node) -> None:
    node.sql("""INSERT INTO t SELECT i, to_timestamp(1700000000 + s), 0, repeat(md5(i::text), 4)
                FROM generate_series(1, 40000) i, generate_series(1, 3) s""")
    node.sql("CALL seal('t', now())")


def follow_finals(node: Node, left_out: int, count: int, subscribed: threading.Barrier,
                  seconds_per_byte: float = 0) -> int:
    with stream(node, f"/v1/subscribe?view=v&emit=final&where=id<>{left_out}") as response:
        subscribed.wait()
        ends, tail = 0, b""
        while ends < count and (piece := response.read1(1 << 16)):
            time.sleep(len(piece) * seconds_per_byte)
            ends += (tail + piece).count(WINDOW_END)
            tail = (tail + piece)[1 - len(WINDOW_END):]
        return ends


def test_subscribers_that_read_slowly_are_not_taken_for_stalled(small: Cluster) -> None:
    node, readers = small[0], 8
    create_wide_view(node)
    subscribed = threading.Barrier(readers + 1)
    with ThreadPoolExecutor(readers) as pool:
        finals = pool.map(lambda reader: follow_finals(node, -reader - 1, 2, subscribed, 1 / 2e6),
                          range(readers))
        subscribed.wait()
        close_three_large_windows(node)
        assert list(finals) == [2] * readers
    assert node.metric("millrace_window_subscribers_evicted_total") == 0
    assert_within_limit(small)


def test_subscribers_that_share_their_filters(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", LIMIT_BYTES])
    cluster[0].environment["MALLOC_CONF"] = "dirty_decay_ms:0"  # So that what is resident is in use.
    cluster.form()
    node, readers, windows = cluster[0], 12, 20
    node.sql(TABLE)
    create_wide_view(node)
    subscribed = threading.Barrier(readers + 1)
    with ThreadPoolExecutor(readers) as pool:
        finals = pool.map(lambda reader: follow_finals(node, -(reader // 2), windows, subscribed),
                          range(readers))
        subscribed.wait()
        node.sql(f"""INSERT INTO t SELECT i, to_timestamp(1700000000 + s), 0, repeat(md5(i::text), 4)
                     FROM generate_series(1, 15000) i, generate_series(1, {windows}) s""")
        node.sql("CALL seal('t', now())")
        assert list(finals) == [windows] * readers
    assert_within_limit(cluster)


def test_watch_resumes_when_it_is_evicted(small: Cluster) -> None:
    def is_one_evicted_within(seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not any(each.metric("millrace_window_subscribers_evicted_total") for each in small.nodes):
            if time.monotonic() >= deadline:
                return False
            time.sleep(0.1)
        return True

    node = small[0]
    create_wide_view(node)
    close_three_large_windows(node)
    with ExitStack() as stack:
        watches = []
        for reader in range(24):
            watches.append(stack.enter_context(subprocess.Popen(
                [PROGRAM, "watch", "v", "--json", "--finals=3", "--from=2020-01-01",
                 f"--where=id<>-{reader + 1}", "--cluster", node.address], stdout=subprocess.PIPE)))
            stack.callback(watches[-1].kill)
            # Six are too many for one node. But if it stalls they spread over the others, and it takes more.
            if len(watches) % 6 == 0 and is_one_evicted_within(15):
                break
        assert is_one_evicted_within(0)
        pool = stack.enter_context(ThreadPoolExecutor(len(watches)))
        outputs = pool.map(lambda watch: watch.communicate(timeout=120)[0], watches)
        assert [output.count(WINDOW_END) for output in outputs] == [3] * len(watches)
