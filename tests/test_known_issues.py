"""Open bugs of the README whose parts have no file of tests here. Each is expected to fail."""

from collections.abc import Callable

import pytest

from cluster import Cluster, eventually

MakeCluster = Callable[..., Cluster]


@pytest.mark.xfail(reason="recovery-1: a window is parted by time, and one instant cannot be", strict=False)
def test_a_large_window_of_one_instant_is_saved(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    node = cluster[0]
    node.sql("""CREATE TABLE t (id bigint, ts timestamptz, site text, f float8, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 6)""")
    node.sql("""INSERT INTO t SELECT i, '2026-01-05 10:00Z', 'site' || i % 1000, -i
                FROM generate_series(1, 1500000) i""")
    node.sql("CALL seal('t', '2026-01-05 13:00Z')")
    node.sql("""CREATE MATERIALIZED VIEW r WITH (retention = 'forever') AS
                SELECT window_end, site, f, id, count(*), sum(id), avg(id)
                FROM TUMBLE(t, ts, '1 hour') GROUP BY 1, 2, 3, 4""")

    def failures() -> int:
        return sum(each.metric("millrace_window_saves_failed_total") for each in cluster.nodes)

    eventually(lambda: failures() or node.sql("SELECT saved_through FROM millrace.views")[0][0], 90)
    assert failures() == 0
