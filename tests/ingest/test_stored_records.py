"""Records that have left memory: the fields of their open column, and their expiry."""

import json
import random
from contextlib import suppress
from datetime import datetime, timedelta, timezone

import psycopg
import pytest

from harness.cluster import Cluster, eventually

START = datetime(2026, 1, 1, tzinfo=timezone.utc)


def component_bytes(cluster: Cluster) -> int:
    return int(cluster[0].sql("SELECT bytes FROM millrace.tables")[0][0])


def test_stored_fields_answer_as_declared_columns_do(cluster: Cluster) -> None:
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, kind text, n int, lat float8,
        price numeric(8,2), extra jsonb, PRIMARY KEY (id, ts))
        WITH (event_time = 'ts', partitions = 1, open_column = 'extra')""")
    dice = random.Random(1)
    lines = []
    for number in range(40_000):
        values = {"kind": dice.choice(["a", 'b"', None]),
                  "n": dice.choice([None, dice.randrange(-999, 999)]),
                  "lat": dice.uniform(-90, 90), "price": dice.randrange(10_000) / 100}
        fields = {"k": values["kind"], "m": values["n"], "gps": {"lat": values["lat"]}, "p": values["price"],
                  "mixed": "none" if number == 777 else number}
        lines.append(json.dumps({"id": number, "ts": START.isoformat(), **values, **fields}))
    cluster.run("feed", "t", input="\n".join(lines))
    cluster[0].sql("CALL seal('t', '2026-01-02')")
    eventually(lambda: component_bytes(cluster) > 0)

    def both(query: str) -> None:
        declared = query.format(kind="kind", n="n", lat="lat", price="price")
        picked = query.format(kind="extra->>'k'", n="(extra->>'m')::int", lat="(extra#>'{gps,lat}')::float8",
                              price="(extra->>'p')::numeric(8,2)")
        assert cluster[1].sql(picked) == cluster[1].sql(declared) != []

    both("SELECT {kind}, count({n}), sum({n}), sum({lat}), sum({price}) FROM t GROUP BY 1 ORDER BY 1")
    both("SELECT id, {price} FROM t WHERE {n} > 990 AND {lat} < 0 ORDER BY 1")
    both("SELECT {n}, count(*) FROM t WHERE id < 500 GROUP BY 1 ORDER BY 1")
    assert cluster[1].sql("SELECT sum((extra->>'p')::numeric) = sum(price) FROM t") == [(True,)]
    assert cluster[1].sql("SELECT extra FROM t WHERE id = 39999")[0][0] == fields

    # A value that is no number is an error only if the query gets as far as casting it.
    total = "SELECT sum((extra->>'mixed')::int) FROM t"
    assert cluster[1].sql(f"{total} WHERE id <> 777") == [(sum(range(40_000)) - 777,)]
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        cluster[1].sql(total)

    cluster[0].sql("""CREATE MATERIALIZED VIEW v AS
        SELECT extra->>'k' AS k, sum((extra->'gps'->>'lat')::float8) AS s
        FROM TUMBLE(t, ts, INTERVAL '1 minute') WHERE (extra->>'m')::int > 0 GROUP BY window_start, 1""")
    assert cluster[2].sql("SELECT k, s FROM v ORDER BY 1") == cluster[2].sql(
        "SELECT kind, sum(lat) FROM t WHERE n > 0 GROUP BY 1 ORDER BY 1")


@pytest.mark.slow
def test_retention_holds_disk_use_level(cluster: Cluster) -> None:
    """Two more days of records arrive, and the retention shrinks to leave out two, as passing time would."""
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, noise bigint, PRIMARY KEY (id, ts))
        WITH (event_time = 'ts', partitions = 1, retention = '30 days')""")
    now = datetime.now(timezone.utc)
    dice = random.Random(1)
    day_rows = 100_000

    def add_day(age: int) -> None:
        time = (now - timedelta(days=age, hours=12)).isoformat()
        rows = "".join(f"{key},{time},{dice.getrandbits(63)}\n" for key in range(day_rows))
        cluster.run("feed", "t", input="id,ts,noise\n" + rows)
        cluster[0].sql(f"CALL seal('t', '{now - timedelta(days=age)}')")

    def days_on_disk() -> set[int]:
        """On each node. Nearly all of a record's size is its noise."""
        with suppress(FileNotFoundError):
            return {round(sum(path.stat().st_size for path in node.data.rglob("*.component")) / 8 / day_rows)
                    for node in cluster.nodes}
        return set()

    for days, age in enumerate([20, 19, 18, 17], start=1):
        add_day(age)
        eventually(lambda: days_on_disk() == {days})
    cluster[0].sql("ALTER TABLE t SET (retention = '19 days')")
    eventually(lambda: days_on_disk() == {2})
    assert cluster[1].sql("SELECT count(*) FROM t") == [(2 * day_rows,)]
