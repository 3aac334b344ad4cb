"""Tables that are dropped and made again while they are written, read and followed."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, at, ndjson, next_with, reading, subscribe

CREATE = """
    CREATE TABLE passing (meter bigint, ts timestamptz, PRIMARY KEY (meter, ts))
      WITH (event_time = 'ts', partitions = 4);
    CREATE MATERIALIZED VIEW passing_count AS SELECT window_start, window_end, count(*) AS n
      FROM TUMBLE(passing, ts, INTERVAL '10 seconds') GROUP BY window_start, window_end"""


def use(node: Node, done: threading.Event) -> set[int]:
    """Writes the table and reads its view until told to stop. Returns the statuses of the replies."""
    statuses = set()
    meters = itertools.count()
    while not done.is_set():
        records = ndjson({"meter": next(meters), "ts": at(1)} for _ in range(20))
        path = f"/v1/tables/passing/records?feed=port{node.http_port}"
        statuses.add(node.http(path, records, {"Content-Type": "application/x-ndjson"}).status)
        statuses.add(node.http("/v1/sql", "SELECT * FROM passing_count").status)
    return statuses


@pytest.mark.slow
def test_users_of_a_dropped_table_are_told_so_and_every_node_carries_on(cluster: Cluster) -> None:
    done = threading.Event()
    with ThreadPoolExecutor(3 * len(cluster.nodes)) as pool:
        users = [pool.submit(use, node, done) for node in cluster.nodes * 3]
        try:
            for node in cluster.nodes * 4:
                for statement in CREATE.split(";"):
                    node.sql(statement)
                with subscribe(node, view="passing_count") as messages:
                    eventually(lambda: node.sql("SELECT * FROM passing_count"))
                    node.sql("DROP TABLE passing CASCADE")
                    assert next_with(messages, type="error")["error"]["code"] == "42P01"
        finally:
            done.set()
    for user in users:
        assert {200, 404} <= user.result() <= {200, 404, 429, 503}


def test_a_table_is_dropped_while_its_view_without_panes_is_followed(cluster: Cluster) -> None:
    for _ in range(3):  # The subscription's end races with its next revision.
        meters = Meters(cluster[0], view=False)
        meters.node.sql(f"""CREATE MATERIALIZED VIEW v WITH (revise_every = '100 ms') AS
                            SELECT window_end, count(*) FILTER (WHERE ts > window_start) AS n
                            FROM HOP({meters.table}, ts, '1 second', '5 seconds') GROUP BY 1""")
        meters.save(reading(1, 1))
        with subscribe(meters.node, view="v") as messages:
            next_with(messages, status="provisional")
            meters.node.sql(f"DROP TABLE {meters.table} CASCADE")
            assert next_with(messages, type="error")["error"]["code"] == "42P01"
