"""DEFAULT and varchar(n) in a stream table, by every way in."""

import json
from contextlib import closing
from pathlib import Path

import psycopg
import pytest

from harness.broker import Broker
from harness.cluster import Cluster, eventually

TIME = "2026-01-01T00:00:00Z"
COLUMNS = """(meter int, ts timestamptz, phases int NOT NULL DEFAULT 3, code varchar(2) DEFAULT 'ok',
              PRIMARY KEY (meter, ts)) WITH (event_time = 'ts', partitions = 2)"""
CODES = ["é€  ", None, "long"]
SAVED = [(0, 3, "é€"), (1, 3, None)]
LINES = [json.dumps({"meter": meter, "ts": TIME, "code": code}) + "\n" for meter, code in enumerate(CODES)]
TRANSFORM = """, transform = $$SELECT (value->>'meter')::int AS meter, (value->>'ts')::timestamptz AS ts,
                               value->>'code' AS code FROM message$$"""


def await_contents(cluster: Cluster, table: str) -> None:
    eventually(lambda: cluster[0].sql(f"SELECT meter, phases, code FROM {table} ORDER BY 1") == SAVED)
    invalid = f"SELECT DISTINCT aside_reason, aside_raw LIKE '%long%' FROM {table}_aside"
    eventually(lambda: cluster[0].sql(invalid) == [("invalid", True)])


def test_http_and_the_loader(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql(f"CREATE TABLE posted {COLUMNS}; CREATE TABLE loaded {COLUMNS}")
    node.http("/v1/tables/posted/records?on_error=aside", "".join(LINES))
    shared_cluster.run("feed", "loaded", "--on-error", "aside", input="".join(LINES), check=False)
    await_contents(shared_cluster, "posted")
    await_contents(shared_cluster, "loaded")


@pytest.mark.parametrize("table, options", [("consumed", ""), ("transformed", TRANSFORM)],
                         ids=["json", "sql"])
def test_kafka(shared_cluster: Cluster, table: str, options: str) -> None:
    node = shared_cluster[0]
    node.sql(f"CREATE TABLE {table} {COLUMNS}")
    with closing(Broker()) as broker:
        broker.create_topic(table, 1)
        broker.produce(table, 0, LINES)
        node.sql(f"""CREATE SUBSCRIPTION {table} CONNECTION 'bootstrap.servers={broker.address}'
                     PUBLICATION {table} WITH (table = '{table}' {options})""")
        await_contents(shared_cluster, table)
        node.sql(f"DROP SUBSCRIPTION {table}")


def test_copy_and_batches_into_a_restored_table(cluster: Cluster, tmp_path: Path) -> None:
    cluster[0].sql(f"CREATE TABLE original {COLUMNS}")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup", "--table", "original", "--as", "copied")
    eventually(lambda: cluster[0].sql("SELECT 1 FROM millrace.tables WHERE table_name = 'copied'"))
    with cluster[0].connect() as connection:
        insert = "INSERT INTO copied (meter, ts, code) VALUES "
        with pytest.raises(psycopg.errors.StringDataRightTruncation):
            connection.cursor().executemany(insert + "(%s, %s, %s)", [(2, TIME, "long")] * 100)
        with pytest.raises(psycopg.errors.StringDataRightTruncation):  # A long list has a reader of its own.
            connection.execute((insert + ", ".join([f"(2, '{TIME}', 'long')"] * 200)).encode())
        connection.execute("SET millrace.on_error = aside")
        with connection.cursor().copy("COPY copied (code, meter, ts) FROM STDIN") as copy:
            for meter, code in enumerate(CODES):
                copy.write_row((code, meter, TIME))
        connection.cursor().executemany(insert + "(%s, %s, %s)", [(0, TIME, CODES[0])] * 100)
    await_contents(cluster, "copied")
