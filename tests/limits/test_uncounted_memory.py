"""Many clients at once, each with work that takes far more memory than its input has bytes."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from socket import create_connection
from threading import Barrier
from typing import TypeVar

import psycopg
import pytest
from psycopg.types.json import Jsonb

from harness import parquet
from harness.cluster import Cluster, eventually
from harness.memory import LIMIT_MIB, within_memory

T = TypeVar("T")


@pytest.fixture
def small(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, doc jsonb, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 3, open_column = 'doc')""")
    return cluster


def at_once(cluster: Cluster, clients: int, request: Callable[[int], T]) -> list[T]:
    def all_of_them() -> list[T]:
        with ThreadPoolExecutor(clients) as pool:
            return list(pool.map(request, range(clients)))

    return within_memory(cluster.nodes, all_of_them)


def test_uploads_of_large_json_records(small: Cluster) -> None:
    wave = "1," * 300_000
    body = "".join(f'{{"id":{row},"ts":"2026-01-01Z","wave":[{wave}1]}}\n' for row in range(8)).encode()
    headers = {"Content-Type": "application/x-ndjson"}
    assert small[0].http("/v1/tables/t/records", body, headers).status == 200
    at_once(small, 100, lambda _: small[0].http("/v1/tables/t/records", body, headers))


@pytest.mark.skipif(not parquet.IS_AVAILABLE, reason="see docs/internals/testing.md")
def test_uploads_of_wide_parquet_files(small: Cluster) -> None:
    fields = range(5000)
    types = {"id": "int32()", "ts": "string()"} | {f"s{field}": "int64()" for field in fields}
    rows = [(row, "2026-01-01Z", *(field if field % 20 == row else None for field in fields))
            for row in range(20)]
    file = parquet.peers("by_pyarrow", types, rows)
    assert small[0].http("/v1/tables/t/records", file).status == 200
    at_once(small, 100, lambda _: small[0].http("/v1/tables/t/records", file))


@pytest.mark.skipif(not parquet.IS_AVAILABLE, reason="see docs/internals/testing.md")
def test_a_parquet_load_takes_no_room_from_compressed_feeds(small: Cluster) -> None:
    rows = [(row, "2026-01-01Z", f"{row:>300}") for row in range(100_000)]
    file = parquet.peers("by_pyarrow", {"id": "int32()", "ts": "string()", "note": "string()"}, rows)
    with ThreadPoolExecutor() as pool:
        load = pool.submit(small[0].http, "/v1/tables/t/records", file)
        while not load.done():
            assert small[0].metric('millrace_client_input_bytes{of="compression_windows"}') == 0
    assert load.result().status == 200


NESTED = """WITH RECURSIVE z(n, j) AS (SELECT 1, '1'::jsonb UNION ALL
            SELECT n + 1, jsonb_build_object('left', j, 'right', j) FROM z WHERE n < 40)
            SELECT count(j) FROM z"""


@pytest.mark.parametrize("query", [
    NESTED, NESTED.replace("jsonb_build_object('left', j, 'right', j)", "j || j"),
    "SELECT count(to_jsonb(repeat(chr(1), 16000000 + g))) FROM generate_series(1, 2) g",
    "SELECT jsonb_array_length('[" + "1e100000," * 600 + "1]')"],
    ids=["object", "join", "quote", "exponents"])
def test_queries_that_make_large_jsonb_values(small: Cluster, query: str) -> None:
    replies = at_once(small, 8, lambda _: small[0].http("/v1/sql", query))
    assert {reply.json()["error"]["code"] for reply in replies} == {"53200"}
    # One alone is refused by its reservation, and not because the node is full.
    assert "of computed text at once" in small[0].http("/v1/sql", query).json()["error"]["message"]
    megabyte = "('[' || repeat('1,', 500000) || g || ']')::jsonb"
    assert small[0].sql(f"SELECT jsonb_array_length({megabyte}) FROM generate_series(1, 1) g") == [(500001,)]


def test_a_large_jsonb_parameter(small: Cluster) -> None:
    def send(elements: int) -> object:
        with small[0].connect() as session:
            return session.execute("SELECT jsonb_array_length(%s)", [Jsonb([1] * elements)]).fetchall()

    with pytest.raises(psycopg.errors.OutOfMemory):
        within_memory(small.nodes, lambda: send(8_000_000))
    assert send(500_000) == [(500_000,)]


def test_results_with_very_long_rows(small: Cluster) -> None:
    query = "SELECT repeat(chr(1), 4000000 + g) FROM generate_series(1, 1) g"

    def error_of(_: int) -> str | None:
        reply = small[0].http("/v1/sql", query)
        return None if reply.status == 200 else str(reply.json()["error"]["code"])

    assert set(at_once(small, 30, error_of)) <= {None, "53200"}
    assert small[0].http("/v1/sql", query).json()["rows"] == [["\1" * 4000001]]


def test_the_largest_requests_fail_before_the_node_passes_its_limit(small: Cluster) -> None:
    """No pool counts what escapes add to a record of ordinary size, and these clients never read it."""
    query = b"SELECT repeat(chr(1), 1000000 + g) FROM generate_series(1, 20) g"
    request = b"POST /v1/sql HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % len(query) + query

    def crowd_and_feed() -> None:
        with ExitStack() as stack:
            for _ in range(100):
                stack.enter_context(create_connection(("127.0.0.1", small[0].http_port))).sendall(request)
            eventually(lambda: small[0].metric("millrace_memory_requests_stopped_total") > 0)
            for number in range(20):
                reply = small[0].http("/v1/tables/t/records?feed=live", f"id,ts\n{number},2026-01-01Z\n")
                assert reply.json()["saved"] == 1

    within_memory(small.nodes, crowd_and_feed)
    eventually(lambda: small[0].metric("millrace_memory_in_use_bytes") < 224 << 20)
    assert small[0].sql("SELECT count(*) FROM t") == [(20,)]


@pytest.mark.parametrize("way", ["upload", "copy", "export"])
def test_hundreds_of_requests_with_many_columns(small: Cluster, way: str) -> None:
    names = [f"c{number}" for number in range(1500)]
    small[0].sql("ALTER TABLE t " + ", ".join(f"ADD {name} int" for name in names))
    header = "id,ts,doc," + ",".join(names)
    clients = 400
    all_are_ready = Barrier(clients)

    def body(number: int) -> str:
        return f"{header}\n{number},2026-01-01Z,{',1' * len(names)}\n"

    def send(number: int) -> None:
        all_are_ready.wait()
        if way == "upload":
            assert small[0].http("/v1/tables/t/records", body(number)).status == 200
        elif way == "export":
            reply = small[0].http("/v1/sql", "TABLE t", {"Accept": "application/vnd.apache.parquet"})
            assert reply.body.endswith(b"PAR1")
        else:
            with small[0].connect() as session:
                with session.cursor().copy("COPY t FROM STDIN (FORMAT csv, HEADER)") as copy:
                    copy.write(body(number))

    for number in range(50):
        assert small[0].http("/v1/tables/t/records", body(number)).status == 200
    at_once(small, clients, send)
    assert small[0].sql("SELECT sum(c1499) FROM t") == [(50 if way == "export" else clients,)]
    eventually(lambda: small[0].metric('millrace_wide_request_bytes{of="writes"}') == 0)


def test_a_reference_table_that_is_replaced_again_and_again(small: Cluster) -> None:
    """Each version goes to the catalog's leader, and from there to the other nodes."""
    small[0].sql("CREATE TABLE words (word text)")
    replace = """TRUNCATE words;
                 INSERT INTO words SELECT rpad(i::text, 20000, 'x') FROM generate_series(1, 200) i"""

    def replace_often() -> None:
        with small[0].connect() as session:
            for _ in range(60):
                session.execute(replace.encode())

    within_memory(small.nodes, replace_often)
    assert [node.sql("SELECT count(*) FROM words") for node in small.nodes] == [[(200,)]] * 3
