"""What must go on while the disks are nearly full."""

from collections.abc import Callable
from contextlib import ExitStack

from harness.cluster import Cluster
from harness.shims import form_with_shims, set_shims
from harness.staff import stream_table


def test_a_view_is_read_beside_cursors_that_rest_in_it(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    form_with_shims(cluster)
    node = cluster[0]
    node.sql(f"""{stream_table("t")}; CREATE MATERIALIZED VIEW v AS
                 SELECT window_start, meter, sum(kw) FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, 2""")
    node.sql("INSERT INTO t SELECT g, '2025-01-01Z', 1 FROM generate_series(1, 100000) g")
    set_shims(cluster.nodes, "free_bytes", 900 << 20)
    with ExitStack() as stack:
        clients = [stack.enter_context(node.connect(autocommit=False)) for _ in range(5)]
        for client in clients:
            client.execute("DECLARE c CURSOR FOR TABLE v; FETCH 10 FROM c")
        assert node.sql("SELECT sum(sum) FROM v") == [(100_000,)]
        assert len(clients[-1].execute("FETCH ALL FROM c").fetchall()) == 99_990
