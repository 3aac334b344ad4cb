"""A resend tells what became of a record, for as long as the table has it."""

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import ndjson


@pytest.mark.parametrize("table, options", [("plain", ""), ("versioned", ", version_column = version")])
def test_a_stored_record_is_not_called_expired(shared_cluster: Cluster, table: str, options: str) -> None:
    """The view keeps the record, since its window is open."""
    node = shared_cluster[0]
    node.sql(f"""CREATE TABLE {table} (ts timestamptz PRIMARY KEY, version int NOT NULL)
                 WITH (event_time = ts, partitions = 1 {options});
                 CREATE MATERIALIZED VIEW {table}_daily AS
                 SELECT window_start, count(*) FROM TUMBLE({table}, ts, '1 day') GROUP BY 1""")

    def send(hour: int, version: int) -> str:
        reply = node.http(f"/v1/tables/{table}/records?on_error=aside",
                          ndjson([{"ts": f"2020-01-01T{hour:02}:00:00Z", "version": version}]),
                          {"Content-Type": "application/x-ndjson"}).json()
        accepted = [outcome for outcome in ("saved", "duplicate", "corrected") if reply.get(outcome)]
        return "".join(accepted + [row["reason"] for row in reply.get("aside", [])])

    node.sql(f"INSERT INTO {table} VALUES ('2020-01-01 01:00Z', 1)")
    node.sql(f"ALTER TABLE {table} SET (retention = '1 day')")
    outcomes = [eventually(lambda: send(*record)) for record in [(2, 1), (1, 2), (1, 1)]]
    assert outcomes == ["expired", "expired", "duplicate"]
    assert node.sql(f"SELECT version FROM {table}") == [(1,)]
