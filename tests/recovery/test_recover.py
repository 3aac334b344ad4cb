"""`millrace recover`, on real processes."""

from collections.abc import Callable

from harness.cluster import Cluster


def test_a_healthy_cluster_is_left_alone(cluster: Cluster) -> None:
    cluster[0].kill()
    assert "No group is waiting" in cluster.run("recover", "--accept-loss").stdout


def test_a_group_with_no_survivor_is_named(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    cluster[0].sql("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = 2)")
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 1")
    for node in cluster.nodes:
        if (node.address,) in held:
            node.kill()
    asked = cluster.run("recover", check=False)
    assert asked.returncode == 1 and "No replica of partition 1 of t answers" in asked.stdout


def test_a_rebooted_node_waits_for_a_missing_one_until_the_loss_is_accepted(cluster: Cluster) -> None:
    cluster.await_health()
    cluster[0].kill()
    cluster[1].kill()
    cluster[1].forget_witness()
    cluster[1].start()

    asked = cluster.run("recover", check=False)
    assert asked.returncode == 1
    assert f"the catalog waits for {cluster[0].address}" in asked.stdout
    assert "May be lost" in asked.stdout and "Nothing was changed" in asked.stdout

    assert "have resumed" in cluster.run("recover", "--accept-loss").stdout
    cluster[0].wipe()
    cluster[0].start()
    cluster.await_health()


def test_a_lone_survivor_carries_on_and_the_cluster_grows_back(cluster: Cluster) -> None:
    cluster.await_health()
    for node in cluster.nodes[:2]:
        node.wipe()
    assert "have resumed" in cluster.run("recover", "--accept-loss").stdout
    for node in cluster.nodes[:2]:
        node.start()
    cluster.await_health()
