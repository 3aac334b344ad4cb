"""A Kafka publication's two modes, and topics that are cut, made anew or widened."""

import json
import threading
from collections.abc import Callable
from contextlib import closing
from typing import Any

import psycopg
import pytest

from harness.changing_broker import PRODUCE, Request
from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import at, reading
from harness.published import Alarms, Destinations, copy_of
from harness.transactional_broker import TransactionalBroker

MISHAPS: dict[str, Callable[[TransactionalBroker], None]] = {
    "cut": lambda broker: broker.cut("t"),
    "made anew": lambda broker: broker.create_topic("t", 2, broker.policies["t"]),
    "given more partitions": lambda broker: broker.add_partition("t")}


def values(destinations: Destinations) -> list[Any]:
    return [json.loads(message.value or "null") for message in destinations.broker.delivered]


def changes(destinations: Destinations) -> list[tuple[str, str, int]]:
    return [(value["op"], value["key"]["window_end"], value["key"]["meter"]) if "key" in value
            else (value["op"], value["before"], 0) for value in values(destinations)]


@pytest.mark.parametrize("policy, stated, mode", [
    ("compact", "", "upsert"), ("delete", "", "append"), ("compact,delete", "", "append"),
    ("compact", ", mode = 'append'", "append")])
def test_the_mode_follows_the_topic_and_then_stays(shared_cluster: Cluster, destinations: Destinations,
                                                   policy: str, stated: str, mode: str) -> None:
    alarms = Alarms(shared_cluster[0])
    destinations.broker.policies["t"] = policy
    alarms.publish(destinations.kafka + stated)
    alarms.close_window(10, {1: 10})
    destinations.await_copy(alarms, 1)
    alarms.disable()
    destinations.broker.policies["t"] = "compact"
    alarms.alter("enabled = true")
    alarms.close_window(20, {1: 10})
    destinations.await_copy(alarms, 2)
    assert [("op" in value) for value in values(destinations)] == [mode == "append"] * 2
    eventually(lambda: alarms.status("mode") == mode)
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


def test_a_log_says_what_each_message_does(cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    alarms.publish(f"{destinations.kafka}, mode = 'append'")
    alarms.close_window(10, {1: 10, 2: 10, 3: 1})
    destinations.await_copy(alarms, 2)
    key = {"window_start": at(0), "window_end": at(10), "meter": 1}
    assert values(destinations)[0] == {"op": "add", "key": key, "row": key | {"kw": 10}}
    for meter, kw, count in (2, 1, 2), (3, 10, 3), (2, -5, 2):
        alarms.save(reading(meter, 3 + kw / 10, kw))
        destinations.await_copy(alarms, count)
    alarms.disable()
    alarms.save(reading(3, 1, 1))
    alarms.delete_unseen(cluster, meter=1, seconds=5)
    destinations.await_copy(alarms, 1)
    assert [(op, meter) for op, _, meter in changes(destinations)] == [
        ("add", 1), ("add", 2), ("replace", 2), ("add", 3), ("remove", 2), ("replace", 3), ("remove", 1)]
    assert values(destinations)[-1] == {"op": "remove", "key": key}


@pytest.mark.parametrize("mishap", MISHAPS)
def test_a_log_goes_on_and_takes_back_a_row_whose_message_is_gone(
        cluster: Cluster, destinations: Destinations, mishap: str) -> None:
    alarms = Alarms(cluster[0])
    destinations.broker.policies["t"] = "delete"
    alarms.publish(destinations.kafka)
    alarms.close_window(10, {1: 10, 2: 10})
    destinations.await_copy(alarms, 2)
    MISHAPS[mishap](destinations.broker)
    alarms.close_window(20, {1: 10})
    destinations.await_copy(alarms, 3)
    alarms.disable()
    alarms.delete_unseen(cluster, meter=1, seconds=5)
    destinations.await_copy(alarms, 2)
    assert {message.partition for message in destinations.broker.delivered} == {0}
    ops = [op for op, *_ in changes(destinations)]
    assert ops[3:] == (["remove"] if mishap == "given more partitions" else ["clear", "add"])


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_log_has_a_final_once_though_its_sender_dies_after_the_commit(
        cluster: Cluster, destinations: Destinations, is_cut: bool) -> None:
    """Kafka has deleted all before that final, and perhaps the final too."""
    alarms, broker = Alarms(cluster[0]), destinations.broker
    alarms.publish(f"{destinations.kafka}, mode = 'append'")
    alarms.close_window(10, {1: 10})
    eventually(lambda: alarms.status(f"sent_through = '{at(10)}'"))
    broker.cut("t")
    sender, committed, killed = alarms.leave_sender(cluster), threading.Event(), threading.Event()

    def hold() -> None:
        committed.set()
        killed.wait()

    broker.after_commit = hold
    alarms.close_window(20, {1: 10, 2: 10})
    assert committed.wait(60)
    if is_cut:
        broker.cut("t")
    sender.kill()
    killed.set()
    alarms.close_window(30, {1: 10})
    destinations.await_copy(alarms, 4)
    ops = [op for op, *_ in changes(destinations)]
    assert ops == ["add"] * 3 + (["clear", "add", "add"] if is_cut else []) + ["add"]


@pytest.mark.parametrize("mishap", MISHAPS)
def test_upsert_stops_for_good_and_says_why(shared_cluster: Cluster, destinations: Destinations,
                                            mishap: str) -> None:
    alarms = Alarms(shared_cluster[0])
    alarms.publish(f"{destinations.kafka}, mode = 'upsert'")
    alarms.close_window(10, {1: 10})
    destinations.await_copy(alarms, 1)
    MISHAPS[mishap](destinations.broker)
    alarms.close_window(20, dict.fromkeys(range(20), 10))   # Enough to outgrow the old topic.
    alarms.await_stop(mishap)
    alarms.disable()
    alarms.alter("enabled = true")
    alarms.await_stop(mishap)
    assert len(destinations.broker.delivered) == 1

    alarms.alter("mode = 'append'")
    destinations.await_copy(alarms, 21)
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="only to 'append'"):
        alarms.alter("mode = 'upsert'")
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


def test_upsert_waits_for_a_compacted_topic_and_watches_it_while_idle(shared_cluster: Cluster,
                                                                      destinations: Destinations) -> None:
    alarms, broker = Alarms(shared_cluster[0]), destinations.broker
    broker.policies["t"] = "compact,delete"
    alarms.publish(f"{destinations.kafka}, mode = 'upsert'")
    alarms.close_window(10, {1: 10})
    alarms.await_stop("cleanup.policy=compact,delete")
    assert not broker.written
    broker.policies["t"] = "compact"
    destinations.await_copy(alarms, 1)
    broker.cut("t")
    alarms.await_stop("has been cut")
    broker.create_topic("u", 1)
    alarms.alter("topic = 'u'")
    alarms.close_window(20, {1: 10})
    destinations.await_copy(alarms, 2)
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


@pytest.mark.parametrize("mode", ["append", "upsert"])
@pytest.mark.parametrize("topic", ["u", "t"])
def test_a_row_that_went_to_an_earlier_topic_is_taken_back_or_stops_it(
        cluster: Cluster, destinations: Destinations, mode: str, topic: str) -> None:
    """One of the same name is made anew, and others' messages make it longer than it was."""
    alarms, broker = Alarms(cluster[0]), destinations.broker
    alarms.publish(f"{destinations.kafka}, mode = '{mode}'")
    for end in 10, 20, 30:
        alarms.close_window(end, {1: 10, 2: 10})
        eventually(lambda: alarms.status(f"sent_through = '{at(end)}'"))
    alarms.disable()
    broker.create_topic(topic, 2)
    broker.lengthen(topic, 20)
    alarms.alter(f"topic = '{topic}'")
    alarms.delete_unseen(cluster, meter=1, seconds=5)
    if mode == "upsert":
        alarms.await_stop("earlier topic")
        alarms.alter("mode = 'append'")
    destinations.await_copy(alarms, 5)


@known_issue("connectors-8: after a tombstone, a longer topic that is made anew passes for a compacted one")
def test_so_it_is_if_the_last_message_was_a_tombstone(cluster: Cluster, destinations: Destinations) -> None:
    alarms, broker = Alarms(cluster[0]), destinations.broker
    alarms.publish(f"{destinations.kafka}, mode = 'upsert'")
    alarms.close_window(10, {1: 10, 2: 10, 3: 10})
    destinations.await_copy(alarms, 3)
    alarms.node.sql(f"DELETE FROM {alarms.table} WHERE meter = 3")
    destinations.await_copy(alarms, 2)
    alarms.disable()
    broker.create_topic("t", 2)
    broker.lengthen("t", 20)
    alarms.delete_unseen(cluster, meter=1, seconds=5)
    eventually(lambda: alarms.status("state") == "stopped" or destinations.in_topic())
    with where_it_shows():
        assert alarms.status("state") == "stopped"


def test_a_refused_message_is_not_taken_for_a_new_topic(shared_cluster: Cluster,
                                                        destinations: Destinations) -> None:
    alarms, broker = Alarms(shared_cluster[0]), destinations.broker
    alarms.publish(destinations.kafka)
    alarms.close_window(10, {1: 10})
    destinations.await_copy(alarms, 1)
    answer = broker.answers[PRODUCE]

    def refuse(request: Request) -> bytes:
        def too_large(topic: str, number: int) -> bytes:
            request.read(request.numbers("i")[0])
            return b"\0\x0a" + b"\xff" * 16

        request.text(), request.numbers("hi")
        return request.by_partition(too_large) + bytes(4)

    broker.answers[PRODUCE] = answer[0], refuse
    alarms.close_window(20, {1: 10})
    eventually(lambda: alarms.status("state = 'failing' AND error LIKE '%too large%'"))
    broker.answers[PRODUCE] = answer
    destinations.await_copy(alarms, 2)
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


@pytest.mark.slow
def test_a_new_sender_gets_past_its_forerunners_long_aborted_run(cluster: Cluster) -> None:
    """The broker gives that run so slowly that no message comes for longer than a reading's patience."""
    with closing(TransactionalBroker()) as broker:
        alarms, reached, killed = Alarms(cluster[0]), threading.Event(), threading.Event()
        broker.create_topic("t", 1)
        alarms.publish(f"""connector = kafka, topic = t,
                           connection = 'bootstrap.servers={broker.address} message.max.bytes=1000'""")
        sender = alarms.leave_sender(cluster)

        def hold() -> None:
            reached.set()
            killed.wait()

        broker.before_commit = hold
        alarms.close_window(10, dict.fromkeys(range(500), 10))
        assert reached.wait(60)
        # With one batch to a fetch, passing them takes 18 s.
        broker.seconds_per_answer, broker.batches_per_fetch = 18 / broker.count_batches(), 1
        sender.kill()
        eventually(lambda: broker.bytes_served)
        killed.set()
        eventually(lambda: copy_of(broker.delivered) == alarms.rows(), 120)
        assert len(broker.delivered) == 500
