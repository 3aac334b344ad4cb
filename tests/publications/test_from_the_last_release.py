"""Kafka publications that have no mode, on topics whose old messages Kafka deletes."""

import threading
from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, reading
from harness.programs import PREVIOUS
from harness.published import Alarms, Destinations

pytestmark = pytest.mark.slow


class Loads(Alarms):
    """Its view has every meter."""

    def select(self, window: str) -> str:
        return Meters.select(self, window)


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster], destinations: Destinations) -> Cluster:
    destinations.broker.policies["t"] = "delete"
    made = make_cluster()
    for node in made.nodes:
        node.program = PREVIOUS
    made.form()
    return made


def run(cluster: Cluster, program: Path) -> None:
    for node in cluster.nodes:
        node.program = program
    cluster.restart()


def begin(alarms: Alarms, destinations: Destinations) -> Alarms:
    alarms.publish(destinations.kafka)
    alarms.close_window(10, {1: 10, 2: 10})
    destinations.await_copy(alarms, 2)
    return alarms


def test_it_keeps_its_form_until_it_needs_a_deleted_message(cluster: Cluster,
                                                            destinations: Destinations) -> None:
    alarms, broker = begin(Alarms(cluster[0]), destinations), destinations.broker
    run(cluster, PROGRAM)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="--finalize"):
        alarms.alter("mode = 'append'")
    alarms.close_window(20, {1: 10})
    destinations.await_copy(alarms, 3)
    cluster.run("upgrade", "--finalize", "--yes")
    alarms.close_window(30, {1: 10})
    destinations.await_copy(alarms, 4)
    broker.cut("t", before=1)
    alarms.disable()
    alarms.delete_unseen(cluster, meter=1, seconds=5)
    alarms.await_stop("Kafka has deleted messages")
    assert all(message.value and b'"op"' not in message.value for message in broker.delivered)

    alarms.alter("mode = 'append'")
    destinations.await_copy(alarms, 3)


def test_it_goes_on_through_cuts_and_on_the_way_back(cluster: Cluster, destinations: Destinations) -> None:
    """One partition stays empty, and the other's first message tells nothing of the windows before it."""
    alarms, broker = begin(Alarms(cluster[0]), destinations), destinations.broker
    broker.cut("t")
    run(cluster, PROGRAM)
    alarms.close_window(20, {1: 10})
    destinations.await_copy(alarms, 3)
    broker.cut("t")
    alarms.close_window(30, {1: 10})
    alarms.close_window(40, {1: 10})
    destinations.await_copy(alarms, 5)
    alarms.disable()
    alarms.delete_unseen(cluster, meter=1, seconds=25)
    destinations.await_copy(alarms, 4)

    for end, program in (50, PREVIOUS), (60, PROGRAM):
        run(cluster, program)
        alarms.close_window(end, {1: 10})
        destinations.await_copy(alarms, end // 10)
        broker.cut("t")
    cluster.run("upgrade", "--finalize", "--yes")
    cluster.restart()
    alarms.close_window(70, {1: 10})
    destinations.await_copy(alarms, 7)


def test_a_late_record_stops_it_only_if_a_row_can_have_left(cluster: Cluster,
                                                            destinations: Destinations) -> None:
    loads = begin(Loads(cluster[0]), destinations)
    destinations.broker.cut("t")
    loads.disable()
    loads.save(reading(1, 6, 1), reading(3, 6, 1))
    run(cluster, PROGRAM)
    loads.alter("enabled = true")
    destinations.await_copy(loads, 3)
    destinations.broker.cut("t")
    loads.disable()
    loads.delete_unseen(cluster, meter=2, seconds=5)
    loads.await_stop("Kafka has deleted messages")


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_it_stops_if_a_row_may_have_left_a_window_that_its_cursor_had_not_passed(
        cluster: Cluster, destinations: Destinations, is_upgraded: bool) -> None:
    """Its sender ends between a commit and the saving of its cursor, and Kafka deletes that commit."""
    alarms, broker = begin(Alarms(cluster[0]), destinations), destinations.broker
    if is_upgraded:
        run(cluster, PROGRAM)
    committed, ended = threading.Event(), threading.Event()

    def hold() -> None:
        committed.set()
        ended.wait()

    broker.after_commit = hold
    alarms.close_window(20, {1: 10, 2: 10})
    assert committed.wait(60)
    alarms.disable()
    broker.cut("t")
    run(cluster, PROGRAM)
    ended.set()
    alarms.delete_unseen(cluster, meter=1, seconds=15)
    alarms.await_stop("Kafka has deleted messages")


@known_issue("modes-3: nothing shows which windows a cut partition had before the upgrade")
def test_it_goes_on_if_the_topic_has_all_messages_of_the_changed_window(cluster: Cluster,
                                                                        destinations: Destinations) -> None:
    alarms = begin(Alarms(cluster[0]), destinations)
    destinations.broker.cut("t")
    alarms.close_window(20, {1: 10, 2: 10})
    destinations.await_copy(alarms, 4)
    run(cluster, PROGRAM)
    alarms.disable()
    sent = len(destinations.broker.delivered)
    alarms.delete_unseen(cluster, meter=1, seconds=15)
    eventually(lambda: len(destinations.broker.delivered) > sent or alarms.status("state = 'stopped'"))
    with where_it_shows():
        assert alarms.status("state") != "stopped"
    destinations.await_copy(alarms, 3)


def test_it_notices_partitions_that_were_added_while_no_sender_ran(cluster: Cluster,
                                                                   destinations: Destinations) -> None:
    alarms = begin(Alarms(cluster[0]), destinations)
    run(cluster, PROGRAM)
    alarms.close_window(20, {1: 10})
    destinations.await_copy(alarms, 3)
    alarms.disable()
    destinations.broker.add_partition("t")
    alarms.alter("enabled = true")
    alarms.await_stop("more partitions")
