"""Of a key that comes twice in one input, the earlier values are saved."""

from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually, millrace

ROWS = 40_000


def create_table(node: Node) -> None:
    """It is wide, so that an input is written in many parts."""
    columns = ", ".join(f"c{number} numeric(30, 2)" for number in range(100))
    node.sql("DROP TABLE IF EXISTS t")
    node.sql(f"""CREATE TABLE t (id int, ts timestamptz, v int, {columns}, PRIMARY KEY (id, ts))
                 WITH (event_time = 'ts', partitions = 6)""")
    node.sql("SELECT count(*) FROM t")


def lines() -> str:
    return "".join(f"{key},2020-01-01T00:00Z,{value}\n"
                   for row in range(ROWS) for key, value in [(row, 1), (row - 100, 2)]
                   if value == 1 or (key >= 0 and key % 4 == 0))


def copy(node: Node, text: str) -> None:
    with (node.connect() as connection, pytest.raises(psycopg.DataError, match="conflict"),
          connection.cursor().copy("COPY t (id, ts, v) FROM STDIN (FORMAT csv)") as stream):
        stream.write(text)


def insert_sorted(node: Node, _: str) -> None:
    with pytest.raises(psycopg.DataError, match="conflict"):
        node.sql(f"""INSERT INTO t (id, ts, v) SELECT g, to_timestamp(0), v
                     FROM generate_series(1, {ROWS}) g, generate_series(1, 2) v ORDER BY g + 500 * v""")


def upload(node: Node, text: str) -> None:
    """A slow election leaves rows unacknowledged, and a sender then repeats its request."""
    path, headers = "/v1/tables/t/records?on_error=aside", {"Content-Type": "text/csv"}
    eventually(lambda: node.http(path, "id,ts,v\n" + text, headers).status != 503)


def feed(node: Node, text: str) -> None:
    millrace("feed", "t", "--cluster", node.address, "--on-error", "aside", input="id,ts,v\n" + text)


@pytest.mark.parametrize("send", [copy, insert_sorted, upload, feed])
def test_when_a_leader_is_lost(cluster: Cluster, send: Callable[[Node, str], None]) -> None:
    node, text = cluster[0], lines()
    for lost in cluster.nodes[1:]:
        create_table(node)
        cluster.await_health()
        lost.pause()
        send(node, text)
        lost.resume()
        assert node.sql("SELECT v, count(*) FROM t GROUP BY v") == [(1, ROWS)]
