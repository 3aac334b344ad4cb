"""Many clients at once, each with work that takes far more memory than its input has bytes."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import parquet
from harness.cluster import Cluster
from harness.known import known_issue, where_it_shows
from harness.memory import LIMIT_MIB, TooLarge, within_memory


@pytest.fixture
def small(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, doc jsonb, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 3, open_column = 'doc')""")
    return cluster


def at_once(cluster: Cluster, clients: int, request: Callable[[int], object]) -> None:
    def all_of_them() -> None:
        with ThreadPoolExecutor(clients) as pool:
            list(pool.map(request, range(clients)))

    within_memory(cluster.nodes, all_of_them)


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


@known_issue("analyst-2: the copies that make a large jsonb value are not counted")
def test_queries_that_make_large_jsonb_values(small: Cluster) -> None:
    nested = """WITH RECURSIVE z(n, j) AS (SELECT 1, '1'::jsonb UNION ALL
                SELECT n + 1, jsonb_build_object('left', j, 'right', j) FROM z WHERE n < 40)
                SELECT count(j) FROM z"""
    with where_it_shows(TooLarge):
        at_once(small, 8, lambda _: small[0].http("/v1/sql", nested))
