"""ADBC's PostgreSQL driver reads Arrow, loads it, and lists tables."""

import json
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.conda import ADBC_PYTHON


@pytest.mark.skipif(not ADBC_PYTHON, reason="see docs/internals/testing.md")
def test_arrow_goes_both_ways(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("""CREATE SCHEMA grid; CREATE TABLE grid.kinds AS
                SELECT true AS a, 1::smallint AS b, 2 AS c, 3::bigint AS d, 0.5::real AS e, 1.5::float8 AS f,
                       'x' AS g, 1.25::numeric(9,3) AS h, date '2026-01-05' AS i,
                       timestamptz '2026-01-05 10:00Z' AS j, timestamp '2026-01-05 10:00' AS k""")
    script, uri = Path(__file__).with_name("adbc_client.py"), f"postgresql://ann@{node.sql_address}/millrace"
    printed = subprocess.check_output([str(ADBC_PYTHON), str(script), uri], timeout=60)
    assert json.loads(printed) == {
        "types": ["bool", "int16", "int32", "int64", "float", "double", "string", "string", "date32[day]",
                  "timestamp[us, tz=UTC]", "timestamp[us]"],
        "row": ["True", "1", "2", "3", "0.5", "1.5", "x", "1.250", "2026-01-05", "2026-01-05 10:00:00+00:00",
                "2026-01-05 10:00:00"],
        "schema": "grid", "columns": ["meter", "note", "kw"], "tables": ["kinds", "loaded"]}
    assert node.sql("SELECT count(*), sum(meter), sum(kw) FROM grid.loaded") == [(8, 21, 24)]
