"""Wall clocks that are wrong delete nothing early, whatever restarts."""

from collections.abc import Callable

from harness.cluster import Cluster, Node, eventually
from harness.shims import form_with_shims, set_shims

TABLE = """CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
           WITH (event_time = 'ts', partitions = 1, lateness = '0 seconds', idle_advance = '1 second',
                 retention = '5 minutes')"""


def form_with_records(cluster: Cluster) -> Cluster:
    form_with_shims(cluster)
    cluster[0].sql(TABLE)
    cluster[0].sql("INSERT INTO t SELECT generate_series(1, 100), now()")
    return cluster


def check_that_the_watermark_keeps_time(node: Node) -> None:
    [(started,)] = node.sql("SELECT now()")
    passed = f"SELECT watermark > '{started}'::timestamptz + '3 seconds' FROM millrace.tables"
    eventually(lambda: node.sql(passed) == [(True,)])
    assert node.sql("SELECT watermark < now() + '1 minute' FROM millrace.tables") == [(True,)]


def test_fast_clocks_on_a_minority_change_nothing(make_cluster: Callable[..., Cluster]) -> None:
    cluster = form_with_records(make_cluster(5))
    cluster.await_health()
    holders = {node for node, in cluster[0].sql("SELECT node FROM millrace.replicas WHERE table_name = 't'")}
    *right, one, other = sorted(cluster.nodes, key=lambda node: node.address in holders)
    set_shims([one, other], "clock_shift_s", 540)
    for node in cluster.nodes:
        node.kill()
    for node in (one, other, *right):
        node.start()
    cluster.await_health()

    check_that_the_watermark_keeps_time(right[-1])
    assert right[-1].sql("SELECT count(*) FROM t") == [(100,)]


def test_two_fast_clocks_in_a_large_cluster_change_nothing(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(33, arguments=["--memory", "256MiB", "--threads", "1"])
    form_with_shims(cluster)
    cluster[0].sql(TABLE)
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE table_name = 't'")
    right, *wrong = (node for node in cluster.nodes if (node.address,) in held)
    set_shims(wrong, "clock_shift_s", 540)
    check_that_the_watermark_keeps_time(right)


def test_fast_clocks_on_all_of_a_small_tables_nodes_delete_nothing(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = form_with_records(make_cluster(33, arguments=["--memory", "256MiB", "--threads", "1"]))
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE table_name = 't'")
    wrong = [node for node in cluster.nodes if (node.address,) in held]
    right = [node for node in cluster.nodes if node not in wrong]
    # Nothing remembers the time, and the nodes that would read all clocks are gone.
    for node in {*wrong, *cluster.nodes[:3]}:
        node.kill()
    set_shims(wrong, "clock_shift_s", 540)
    for node in wrong:
        node.start()

    check_that_the_watermark_keeps_time(right[-1])
    assert right[-1].sql("SELECT count(*) FROM t") == [(100,)]


def test_the_wait_after_a_leap_outlasts_restarts(make_cluster: Callable[..., Cluster]) -> None:
    cluster = form_with_records(make_cluster())
    set_shims(cluster.nodes, "clock_shift_s", 2 * 86_400)
    for _ in range(2):
        eventually(lambda: cluster[0].sql("SELECT retention_held_by FROM millrace.tables")
                   == [("a leap of the cluster's clock",)], 20)
        assert cluster[0].sql("SELECT count(*) FROM t") == [(100,)]
        cluster.restart()
