"""`millrace recover`, on real processes."""

from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, reading


def test_a_healthy_cluster_is_left_alone(cluster: Cluster) -> None:
    cluster[0].kill()
    assert "No group is waiting" in cluster.recover().stdout


def test_a_group_with_no_survivor_begins_again_on_other_nodes(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], partitions=2, view=False)
    meters.save(*(reading(meter, 1) for meter in range(60)))
    cluster.await_health()
    held = cluster[0].sql("SELECT node FROM millrace.replicas WHERE partition_id = 1")
    for node in cluster.nodes:
        if (node.address,) in held:
            node.kill()
        else:
            meters.node = node
    asked = cluster.run("recover", check=False)
    assert asked.returncode == 1 and f"partition 1 of {meters.table} has no sound replica" in asked.stdout

    cluster.recover()
    assert 0 < meters.count() < 60
    meters.save(*(reading(meter, 1) for meter in range(60)))
    assert meters.count() == 60
    cluster.await_health()
    eventually(lambda: meters.node.sql("SELECT count(*) FROM millrace.nodes") == [(3,)])


def test_every_silent_node_must_be_named_and_none_that_is_needed(cluster: Cluster) -> None:
    first, second, survivor = cluster.nodes
    cluster.await_health()
    for node in first, second:
        node.kill()
    refused = cluster.run("recover", "--accept-loss", "--give-up", first.address, check=False)
    names = ",".join(sorted([first.address, second.address]))
    assert refused.returncode == 1 and f"--accept-loss --give-up {names}" in refused.stdout
    refused = cluster.run("recover", "--accept-loss", "--give-up", cluster.addresses, check=False)
    assert refused.returncode == 1 and f"Node {survivor.address} answers" in refused.stdout

    for node in first, second:
        node.start()
    cluster.await_health()


def test_empty_nodes_resume_nothing_until_the_loss_is_accepted(cluster: Cluster) -> None:
    meters = Meters(cluster[2], view=False, partitions=1)
    cluster.await_health()
    cluster[2].kill()
    meters.node = cluster[0]
    meters.save(reading(1, 1))
    for node in cluster.nodes[:2]:
        node.wipe()
    for node in cluster.nodes:
        node.start()
    eventually(lambda: f"partition 0 of {meters.table} waits for an operator"
               in cluster.run("recover", check=False).stdout)
    assert "`millrace recover`" in cluster.run("status").stdout

    assert "have resumed" in cluster.recover().stdout
    assert meters.count() == 0
    cluster.await_health()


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

    assert "have resumed" in cluster.recover().stdout
    cluster[0].wipe()
    cluster[0].start()
    cluster.await_health()


@pytest.mark.slow
def test_a_lone_survivor_answers_reads_and_saves_nothing_until_a_second_has_joined(cluster: Cluster) -> None:
    meters = Meters(cluster[2], view=False, partitions=1)
    meters.node.sql("CREATE TABLE plain (n int)")
    meters.save(reading(1, 1))
    cluster.restart()   # So that the survivor surely has the record.
    for node in cluster.nodes[:2]:
        node.wipe()
    assert "have resumed" in cluster.recover().stdout

    assert meters.send(reading(2, 1)).status == 503
    for statement in "INSERT INTO plain VALUES (1)", "CREATE TABLE other (n int)":
        with pytest.raises(psycopg.errors.CannotConnectNow, match="until a second has joined"):
            meters.node.sql(statement)
    assert meters.count() == 1
    assert "until a second has joined" in cluster.run("status").stdout

    cluster.add_node()
    meters.save(reading(2, 1))
    cluster[0].start()
    cluster.await_health()
    assert meters.count() == 2
