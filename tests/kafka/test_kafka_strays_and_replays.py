"""A stray local time holds up no other message, and a replay goes by the rule that first read a message."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from datetime import date, timedelta

import pytest

from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster, eventually
from harness.meters import at
from harness.programs import PREVIOUS
from harness.topics import ChangingTopic


@pytest.fixture
def broker() -> Iterator[ChangingBroker]:
    with closing(ChangingBroker()) as made:
        yield made


def subscribed(cluster: Cluster, broker: ChangingBroker, zone: str) -> ChangingTopic:
    topic = ChangingTopic(cluster[0], broker)
    topic.node.sql(f"ALTER TABLE {topic.table} SET (zone = '{zone}', allowed_lateness = 'forever')")
    topic.make([])
    topic.subscribe("earliest")
    return topic


def produce(topic: ChangingTopic, count: int, **fields: object) -> int:
    """Each message has a meter of its own, and by default a local time. Gives the end of the log."""
    [log] = topic.broker.topics[topic.table]
    log += [json.dumps({"meter": len(log) + number, "ts": at(0).removesuffix("Z"), **fields})
            for number in range(count)]
    return len(log)


def change_zone(topic: ChangingTopic) -> None:
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} SET (zone = 'Asia/Tokyo', readers = 2)")
    eventually(lambda: topic.readers("reader, state") == {(0, "running"), (1, "running")})


def test_a_time_in_a_repeated_hour_to_come_holds_up_nothing(cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(cluster, broker, "Europe/Berlin")
    last = date(date.today().year + 1, 10, 31)
    produce(topic, 1, ts=f"{last - timedelta(days=last.isoweekday() % 7)} 02:30:00")

    def goes_on() -> bool:
        produce(topic, 1, ts=at(0))
        time.sleep(0.2)
        return topic.count() > 0

    eventually(goes_on)
    assert topic.aside() == [("invalid",)]


def test_a_change_during_a_replay_saves_no_message_twice(cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(cluster, broker, "Asia/Dubai")
    topic.await_commit(produce(topic, 20))
    topic.unsubscribe()
    broker.offsets.clear()  # As for the new group of a restore.
    broker.open_from[0] = 5  # The replay gets only so far.
    topic.node.sql(f"""CREATE SUBSCRIPTION {topic.table} CONNECTION 'bootstrap.servers={broker.address}'
                       PUBLICATION {topic.table} WITH (table = '{topic.table}', readers = 1)""")
    topic.await_commit(5)
    change_zone(topic)
    broker.open_from.clear()
    topic.await_commit(20)
    assert topic.count() == 20


@pytest.mark.slow
def test_a_refresh_after_an_upgrade_and_a_change_saves_no_message_twice(
        make_cluster: Callable[..., Cluster], broker: ChangingBroker) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
        node.start()
    subprocess.run([PREVIOUS, "init", cluster.addresses], check=True, timeout=60, cwd=cluster.directory)
    topic = subscribed(cluster, broker, "Asia/Dubai")
    produce(topic, 1, volts=230)
    topic.await_commit(produce(topic, 9))
    for node in cluster.nodes:
        node.program = None
    cluster.restart()
    cluster.run("upgrade", "--finalize")
    topic.await_commit(produce(topic, 10))
    change_zone(topic)
    topic.node.sql(f"ALTER TABLE {topic.table} ADD COLUMN volts int")
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} REFRESH PUBLICATION")
    eventually(lambda: topic.node.sql(f"SELECT 1 FROM {topic.table} WHERE volts = 230"))
    topic.await_commit(produce(topic, 1))
    assert topic.count() == 21
