"""Old records answer from summaries, wherever their files go."""

import re
from pathlib import Path

from harness.cluster import Cluster, Node, eventually

TOTALS = """SELECT date_trunc('hour', ts), site, count(*), sum(kw), avg(volts), max(kw), last(volts)
            FROM {} WHERE {} GROUP BY 1, 2 ORDER BY 1, 2"""
FROM_RECORDS = "ts = ts"


def summaries_used(node: Node, table: str) -> int:
    plan = node.sql("EXPLAIN ANALYZE " + TOTALS.format(table, "true"))
    return int(re.findall(r"Summaries used: (\d+)", str(plan))[0])


def test_summaries_follow_corrections_and_outlive_a_restore(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, site int, kw numeric(9,3), volts float8,
                PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 1)""")
    for hour in range(4):
        node.sql(f"""INSERT INTO t SELECT i % 100, to_timestamp({hour * 3600} + i / 100), i % 5,
                     i % 977 * 0.001, 220 + i % 199 * 0.1 FROM generate_series(0, 359999) i;
                     CALL seal('t', to_timestamp({(hour + 1) * 3600}))""")
    eventually(lambda: summaries_used(node, "t"), 180)
    node.sql("UPDATE t SET kw = 500, site = 9 WHERE id = 7 AND ts < to_timestamp(60)")
    node.sql("""CALL erase('t', '{"id": 50}')""")
    expected = node.sql(TOTALS.format("t", FROM_RECORDS))
    assert node.sql(TOTALS.format("t", "true")) == expected and summaries_used(node, "t")

    node.sql("""CREATE MATERIALIZED VIEW hourly AS SELECT window_start, site, count(*), sum(kw)
                FROM TUMBLE(t, ts, '1 hour') GROUP BY 1, 2""")
    hourly = node.sql("SELECT window_start, site, count, sum FROM hourly ORDER BY 1, 2")
    assert hourly == [row[:4] for row in expected]
    assert any(each.metric("millrace_window_summaries_scanned_total") for each in cluster.nodes)

    cluster.run("backup", tmp_path / "backups")
    cluster.run("restore", tmp_path / "backups", "--table", "t", "--as", "restored")
    assert node.sql(TOTALS.format("restored", "true")) == expected and summaries_used(node, "restored")
