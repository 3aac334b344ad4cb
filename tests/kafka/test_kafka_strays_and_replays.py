"""A stray local time holds up no other message, and a replay goes by the rule that first read a message."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from datetime import date, timedelta

import psycopg
import pytest

from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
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


def create(topic: ChangingTopic, options: str) -> None:
    topic.node.sql(f"""CREATE SUBSCRIPTION {topic.table} CONNECTION 'bootstrap.servers={topic.broker.address}'
                       PUBLICATION {topic.table} WITH (table = '{topic.table}', {options})""")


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


@known_issue("hours-8: a stray time in a past repeated hour holds up a busy replay of earlier history")
def test_a_time_in_a_past_repeated_hour_holds_up_no_replay(cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(cluster, broker, "Europe/Berlin")
    broker.open_from[0] = 15  # The replay does not reach the end, as if the topic were busy.
    produce(topic, 1, ts="2025-10-26 02:30:00")
    produce(topic, 20, ts="2025-01-05 10:00:00")
    eventually(lambda: broker.served >= 15)
    with where_it_shows():
        eventually(lambda: topic.count() > 0, seconds=4)


def test_a_change_during_a_replay_saves_no_message_twice(cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(cluster, broker, "Asia/Dubai")
    topic.await_commit(produce(topic, 20))
    topic.unsubscribe()
    broker.offsets.clear()  # As for the new group of a restore.
    broker.open_from[0] = 5  # The replay gets only so far.
    create(topic, "readers = 1")
    topic.await_commit(5)
    change_zone(topic)
    broker.open_from.clear()
    topic.await_commit(20)
    assert topic.count() == 20


@pytest.fixture
def old_cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
        node.start()
    subprocess.run([PREVIOUS, "init", cluster.addresses], check=True, timeout=60, cwd=cluster.directory)
    return cluster


def replace_programs(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.program = None
    cluster.restart()


def refusal_of_new_zone(topic: ChangingTopic, kind: str) -> str:
    """Empty if there is none. It changes nothing."""
    with closing(topic.node.connect()) as session:
        session.execute("BEGIN")
        try:
            session.execute(f"ALTER {kind} {topic.table} SET (zone = 'Asia/Tokyo')")
        except psycopg.errors.FeatureNotSupported as refusal:
            return str(refusal)
    return ""


@pytest.mark.slow
def test_what_the_last_release_saved_but_did_not_commit_is_not_saved_twice(
        old_cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(old_cluster, broker, "Asia/Dubai")
    topic.await_commit(produce(topic, 10))
    broker.keeps_offsets = False
    produce(topic, 10)
    eventually(lambda: topic.count() == 20)
    replace_programs(old_cluster)
    eventually(lambda: "finalize the upgrade first" in refusal_of_new_zone(topic, "TABLE"))
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} DISABLE")
    old_cluster.restart()  # No reader is left that knows how far it had read.
    old_cluster.run("upgrade", "--finalize")
    broker.keeps_offsets = True
    for kind in "SUBSCRIPTION", "TABLE":
        assert "has not run since the upgrade" in refusal_of_new_zone(topic, kind)
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    create(topic, "zone = 'Asia/Tokyo'")
    topic.await_commit(20)
    topic.await_commit(produce(topic, 5))
    assert topic.node.sql(f"SELECT count(*) FROM {topic.table} GROUP BY ts ORDER BY ts DESC") == [(20,), (5,)]


@pytest.mark.slow
@known_issue("passes-3: a pass that was left open gives its rule to messages that it never read")
def test_a_topic_that_is_made_anew_after_an_upgrade_goes_by_the_new_zone(
        old_cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(old_cluster, broker, "Asia/Dubai")
    topic.await_commit(produce(topic, 10))
    replace_programs(old_cluster)
    eventually(lambda: "finalize the upgrade first" in refusal_of_new_zone(topic, "TABLE"))
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} DISABLE")
    old_cluster.restart()  # No reader is left that knows how far it had read.
    old_cluster.run("upgrade", "--finalize")
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    broker.delete(topic.table)
    topic.make([])
    produce(topic, 1, meter=100)
    create(topic, "zone = 'Asia/Tokyo'")
    eventually(lambda: topic.count() == 11)
    with where_it_shows():
        assert topic.node.sql(f"SELECT count(DISTINCT ts) FROM {topic.table}") == [(2,)]


@pytest.mark.slow
@known_issue("refresh-1: a subscription that is made anew before finalizing forgets its invalid messages")
def test_a_refresh_finds_what_was_invalid_before_a_drop_and_an_upgrade(
        old_cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(old_cluster, broker, "Asia/Dubai")
    produce(topic, 1, volts=230)
    topic.await_commit(produce(topic, 9))
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    create(topic, "readers = 1")
    replace_programs(old_cluster)
    old_cluster.run("upgrade", "--finalize")
    topic.node.sql(f"ALTER TABLE {topic.table} ADD COLUMN volts int")
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} REFRESH PUBLICATION")
    topic.await_commit(produce(topic, 1))
    with where_it_shows():
        eventually(lambda: topic.count() == 11, seconds=4)


@pytest.mark.slow
def test_a_refresh_after_an_upgrade_and_a_change_saves_no_message_twice(
        old_cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(old_cluster, broker, "Asia/Dubai")
    produce(topic, 1, volts=230)
    topic.await_commit(produce(topic, 9))
    replace_programs(old_cluster)
    old_cluster.run("upgrade", "--finalize")
    topic.await_commit(produce(topic, 10))
    change_zone(topic)
    topic.node.sql(f"ALTER TABLE {topic.table} ADD COLUMN volts int")
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} REFRESH PUBLICATION")
    eventually(lambda: topic.node.sql(f"SELECT 1 FROM {topic.table} WHERE volts = 230"))
    topic.await_commit(produce(topic, 1))
    assert topic.count() == 21
