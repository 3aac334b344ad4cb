"""A program that was built with other rules for a time zone restates the views that use it."""

import json
import urllib.request
from datetime import timedelta
from pathlib import Path

import pytest

import harness.cluster
from harness.cluster import Cluster, eventually
from harness.programs import with_india_an_hour_later

VIEW = """CREATE MATERIALIZED VIEW {} AS
          SELECT window_end, to_char(max(ts) AT TIME ZONE '{}', 'HH24:MI') AS local
          FROM TUMBLE({}, ts, '1 day') GROUP BY 1"""


@pytest.mark.slow
def test_new_rules_restate_the_windows_that_still_have_records(cluster: Cluster, tmp_path: Path,
                                                               monkeypatch: pytest.MonkeyPatch) -> None:
    node = cluster[0]
    for table in "t", "u":
        node.sql(f"CREATE TABLE {table} (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)")
    node.sql(VIEW.format("india WITH (retention = 'forever')", "Asia/Kolkata", "t"))
    node.sql(VIEW.format("japan", "Asia/Tokyo", "u"))
    [(today,)] = node.sql("SELECT date_trunc('day', now())")
    for table in "t", "u":
        node.sql(f"INSERT INTO {table} SELECT timestamptz '{today}' - g * INTERVAL '1 day' "
                 "FROM (VALUES (30), (2)) days (g)")
        node.sql(f"CALL seal('{table}', '{today}')")
    node.sql("ALTER TABLE t SET (retention = '10 days')")
    eventually(lambda: node.sql("SELECT count(*) FROM t") == [(1,)])
    subscribe = f"{node.url}/v1/subscribe?view=india&emit=final"
    newest = f"{today - timedelta(days=1):%Y-%m-%d}T00:00:00Z"
    with urllib.request.urlopen(f"{subscribe}&from=2000-01-01T00:00:00Z", timeout=60) as lines:
        last = next(each for each in map(json.loads, lines) if each.get("window_end") == newest)
    assert (last["status"], last["rows"][0]["local"]) == ("final", "05:30")

    rebuilt = tmp_path / "millrace"
    rebuilt.write_bytes(with_india_an_hour_later(harness.cluster.PROGRAM.read_bytes()))
    rebuilt.chmod(0o700)
    monkeypatch.setattr(harness.cluster, "PROGRAM", rebuilt)
    cluster.restart()

    with urllib.request.urlopen(f"{subscribe}&after={last['cursor']}", timeout=60) as lines:
        told = next(each for each in map(json.loads, lines)
                    if each["type"] == "window" and each["window_end"] == newest)
    assert (told["status"], told["rows"][0]["local"]) == ("restated", "06:30")

    # The roll-up has the new window for good, and says where its old ones end.
    node.sql("ALTER TABLE t SET (retention = '1 second')")
    eventually(lambda: node.sql("SELECT count(*) FROM t") == [(0,)])
    assert node.sql("SELECT local, window_end - INTERVAL '1 day' < old_meaning_before "
                    "FROM india, millrace.views WHERE view_name = 'india' ORDER BY window_end") == [
        ("05:30", True), ("06:30", False)]
    assert node.sql("SELECT DISTINCT local, window_status FROM japan") == [("09:00", "final")]
    rebuilt.unlink()
