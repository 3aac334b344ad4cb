"""Lists as parameters of ANY and ALL, as drivers send them."""

import asyncio
import uuid
from datetime import datetime, timezone
from decimal import Decimal
from typing import Any

import asyncpg  # type: ignore
import psycopg
import pytest

from harness.cluster import Cluster, Node

TIME = datetime(2025, 6, 1, tzinfo=timezone.utc)
AWKWARD = ['a "b", {c}\\', "NULL", " ", "", "é"]
LISTS: dict[str, list[Any]] = {"id": [1, 2**40, None], "ts": [TIME], "note": AWKWARD, "kw": [Decimal("1.50")],
                               "tag": [uuid.UUID(int=1)]}


@pytest.fixture(scope="module")
def node(shared_cluster: Cluster) -> Node:
    with shared_cluster[0].connect() as connection:
        connection.execute("""CREATE TABLE t (id bigint, ts timestamptz, note text, kw numeric(9,3), tag uuid,
                              PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 8)""")
        connection.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s, %s, %s)", [
            (1, TIME, AWKWARD[0], 1.5, uuid.UUID(int=1)), (2, TIME.replace(day=2), "b", 2, uuid.UUID(int=2))])
    return shared_cluster[0]


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_psycopg(node: Node, mark: str) -> None:
    with node.connect() as connection:
        def ids(condition: str, values: list[Any] | None) -> list[int]:
            rows = connection.execute(f"SELECT id FROM t WHERE {condition}({mark}) ORDER BY id", [values])
            return [row[0] for row in rows]

        for column, values in LISTS.items():
            assert ids(f"{column} = ANY", values) == [1], column
        assert ids("id = ANY", [1.5, 2.0]) == [2]
        assert ids("id = ANY", list(range(2, 50_000))) == [2]
        assert ids("id = ANY", []) == ids("id = ANY", None) == ids("id <> ALL", [1, None]) == []
        assert ids("id <> ALL", []) == [1, 2]
        assert ids("note LIKE ANY", ["x%", "b%"]) == [2]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="dimension"):
            ids("id = ANY", [[1], [2]])
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="array parameter"):
            connection.execute(f"SELECT {mark}", [[1, 2]])
        plan = connection.execute(f"EXPLAIN SELECT * FROM t WHERE id = ANY({mark})", [[1]]).fetchall()
        assert "1 of 8 partitions" in plan[0][0]


def test_asyncpg_asks_which_types_to_send(node: Node) -> None:
    async def run() -> None:
        connection = await asyncpg.connect(host="127.0.0.1", port=node.sql_port, user="millrace",
                                           database="millrace")
        for column, values in LISTS.items():
            assert await connection.fetchval(f"SELECT sum(id) FROM t WHERE {column} = ANY($1)", values) == 1
        assert await connection.fetchval("SELECT id FROM t WHERE id > ALL($1::int[])", [0, 1]) == 2
        await connection.close()

    asyncio.run(run())
