"""A feed that has held the watermark lets go, and all the windows of that time close together."""

import psycopg
import pytest

from harness.cluster import Cluster

WINDOWS = 1_200_000


@pytest.mark.xfail(reason="K35: windows that close together take as long as their work",
                   raises=psycopg.errors.QueryCanceled, strict=True)
def test_the_last_of_many_finals_is_on_time(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 3);
                CREATE MATERIALIZED VIEW v AS
                SELECT window_end, id, count(*) FROM HOP(t, ts, '1 second', '10 minutes') GROUP BY 1, 2""")
    node.sql("CALL open_feed('t', 'behind')")
    node.sql(f"""INSERT INTO t SELECT id, to_timestamp(second)
                 FROM generate_series(1, 200) id, generate_series(0, {WINDOWS}, 600) second""")
    node.sql(f"CALL seal('t', to_timestamp({WINDOWS}))")
    assert node.sql(f"""SELECT 1 FROM subscribe('v', emit => 'final', since => to_timestamp(0))
                        WHERE window_end + id * interval '1 second' > to_timestamp({WINDOWS + 199})
                        LIMIT 1""", options="-c statement_timeout=5s")
