"""What queries have gained since the previous release: beside its nodes, and through the protocols."""

from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import Cluster
from harness.erasure import previous_release, upgrade

NEW = ["time_bucket('1 hour', ts)", "max_by(id, ts)", "min_by(id, ts)", "mode() WITHIN GROUP (ORDER BY id)",
       "percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id)", "jsonb_build_object('a', id)",
       "to_jsonb(id)", "(WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r) SELECT n FROM r)"]
OLD = ["SELECT count(*), sum(c) FROM (SELECT count(*) c, min(ts::text) FROM t GROUP BY id * 7, 1 + 1) g",
       """SELECT count(DISTINCT id / 2), percentile_disc(0.5) WITHIN GROUP (ORDER BY id % 10), avg(id / 7.0)
          FROM t""",
       """SELECT count(*) FROM t
          WHERE EXISTS (SELECT FROM t u WHERE u.id = t.id + 1 AND u.ts > t.ts) AND id < 500""",
       """SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY id ORDER BY ts DESC) n FROM t) r
          WHERE n = 1"""]
TABLE = """
    CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 3);
    INSERT INTO t SELECT i, timestamptz '2026-01-01Z' + i % 9 * interval '1 s'
    FROM generate_series(1, 150000) i"""


def test_plans_suit_the_previous_release_and_new_features_wait(make_cluster: Callable[..., Cluster]) -> None:
    cluster = previous_release(make_cluster())
    cluster[0].sql(TABLE)
    expected = [cluster[0].sql(query) for query in OLD]
    cluster[0].program = None
    cluster[0].restart()
    for node in (cluster[0], cluster[1]):
        assert [node.sql(query) for query in OLD] == expected
    for value in NEW:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="--finalize"):
            cluster[0].sql(f"CREATE VIEW v AS SELECT {value} FROM t")
    upgrade(cluster)
    for value in NEW:
        assert cluster[0].sql(f"SELECT {value} FROM t WHERE id = 1") != [(None,)]


def test_max_rows_stops_a_join_that_would_not_end(cluster: Cluster) -> None:
    cluster[0].sql(TABLE)
    cluster[0].sql("CREATE TABLE few (n int PRIMARY KEY); INSERT INTO few SELECT generate_series(1, 50000)")
    # A leader would hold its billions of rows back until it had them all.
    endless = "SELECT id, n FROM t JOIN few ON id % 2 = n % 2"
    reply = cluster[0].http("/v1/sql?max_rows=3", endless).json()
    assert len(reply["rows"]) == 3 and reply["more"]
    exact = cluster[0].http("/v1/sql?max_rows=3", "SELECT generate_series(1, 3)").json()
    assert len(exact["rows"]) == 3 and not exact.get("more")
