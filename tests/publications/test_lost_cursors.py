"""An accepted loss takes a publication's position back, perhaps on a node whose clock is wrong."""

import re
import time
from collections.abc import Callable

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import StrictMeters, at
from harness.published import Alarms, Destinations
from harness.shims import form_with_shims, set_shims

pytestmark = pytest.mark.slow
DAY = 86_400


def test_batches_after_a_recovery_have_higher_numbers_though_the_clock_is_slow(
        make_cluster: Callable[..., Cluster], destinations: Destinations) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    survivor, *lost = cluster.nodes
    alarms = Alarms(lost[0])
    destinations.publish(alarms)
    alarms.close_window(10, {1: 10})
    destinations.await_rows(alarms.rows())
    cluster.restart()   # So that the survivor surely has all that.
    survivor.kill()
    for end in 20, 30, 40, 50:
        alarms.close_window(end, {1: 10})
        destinations.await_rows(alarms.rows())

    for node in lost:
        node.wipe()
    set_shims([survivor], "clock_shift_s", -1800)
    survivor.start()
    cluster.recover()
    destinations.await_rows({(at(10), 1): 10})


def test_a_senders_fast_clock_does_not_raise_the_numbers(make_cluster: Callable[..., Cluster],
                                                         destinations: Destinations) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    alarms, posts, began = Alarms(cluster[0]), destinations.receiver.posts, time.monotonic()
    alarms.publish(destinations.webhook)
    alarms.close_window(10, {1: 10})
    first = eventually(lambda: posts)[0].json()["sequence"]
    set_shims([alarms.leave_sender(cluster)], "clock_shift_s", 3600)
    alarms.close_window(20, {1: 10})
    eventually(lambda: at(20).encode() in posts[-1].body)
    assert 0 < posts[-1].json()["sequence"] - first < 1000 * (time.monotonic() - began + 60)


def keep_apart_from_the_catalog(cluster: Cluster, partitions: int) -> tuple[Alarms, list[Node]]:
    """A table, and the nodes of its clock."""
    form_with_shims(cluster)
    status = cluster.run("status", "--wait", 120).stdout
    keepers = [node for node in cluster.nodes if re.search(rf"{node.address} +- +up +1 ", status)]
    others = [node for node in cluster.nodes if node not in keepers]
    for _ in range(100):
        alarms = Alarms(keepers[0], partitions=partitions)
        replicas = f"""SELECT node FROM millrace.replicas
                       WHERE table_name = '{alarms.table}' AND partition_id = 0"""
        eventually(lambda: len(alarms.node.sql(replicas)) == 3)
        if set(alarms.node.sql(replicas)) == {(node.address,) for node in others}:
            return alarms, others
        alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")
        StrictMeters(keepers[0], view=False, partitions=1)   # Placement goes by what the nodes have.
    raise AssertionError("no table was placed so")


def send_and_expire(alarms: Alarms, destinations: Destinations) -> None:
    """One window that then expires, and one that does not."""
    alarms.close_window(-DAY, {})
    destinations.publish(alarms)
    for end in 10 - DAY, 10:
        alarms.close_window(end, {1: 10})
    destinations.await_rows({(at(10 - DAY), 1): 10, (at(10), 1): 10})
    alarms.node.sql(f"ALTER TABLE {alarms.table} SET (retention = '12 hours')")
    eventually(lambda: alarms.count() == 1)


@pytest.mark.parametrize("partitions, is_held", [(1, False), (6, False), (1, True)])
def test_a_publication_goes_on_without_its_cursor_and_leaves_expired_windows_alone(
        make_cluster: Callable[..., Cluster], destinations: Destinations, partitions: int,
        is_held: bool) -> None:
    """With one partition, nothing is left to tell what had expired."""
    cluster = make_cluster(6, arguments=["--replace-after", 3])
    alarms, lost = keep_apart_from_the_catalog(cluster, partitions)
    send_and_expire(alarms, destinations)
    alarms.alter("enabled = false")
    if is_held:   # So the senders surely start before the cutoff is back.
        alarms.node.sql(f"""CREATE PUBLICATION holder FOR TABLE {alarms.view}
                            WITH ({destinations.webhook}, enabled = false, hold_retention = '2 days',
                                  from = '{at(-2 * DAY)}')""")
    for node in lost:
        node.wipe()
    eventually(lambda: cluster.recover(check=False).returncode == 0)
    cluster.await_health()

    slow = cluster.leader(alarms.table)
    set_shims([slow], "clock_shift_s", -DAY)
    alarms.alter("enabled = true")
    alarms.close_window(20, {2: 10})
    destinations.await_rows({(at(10 - DAY), 1): 10, (at(20), 2): 10} | alarms.rows())
