"""A stray local time holds up no other message, and a replay goes by the rule that first read a message."""

import json
from collections.abc import Callable, Iterator
from contextlib import closing

import psycopg
import pytest

from harness.changing_broker import DENIED, ChangingBroker
from harness.cluster import Cluster, eventually
from harness.erasure import release_0_5_0, upgrade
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


def create(topic: ChangingTopic, options: str, connection: str = "") -> None:
    topic.node.sql(f"""CREATE SUBSCRIPTION {topic.table}
                       CONNECTION 'bootstrap.servers={topic.broker.address} {connection}'
                       PUBLICATION {topic.table} WITH (table = '{topic.table}', {options})""")


def change_zone(topic: ChangingTopic) -> None:
    topic.disable()
    topic.alter("SET (zone = 'Asia/Tokyo', readers = 2)", "ENABLE")
    eventually(lambda: topic.readers("reader, state") == {(0, "running"), (1, "running")})


def counts_by_zone(topic: ChangingTopic) -> list[int]:
    return [count for count, in topic.node.sql(f"SELECT count(*) FROM {topic.table} "
                                               "GROUP BY ts ORDER BY ts DESC")]


@pytest.mark.parametrize("night", ["2025-10-26", "2099-10-25"])
def test_a_time_in_a_repeated_hour_holds_up_no_replay(cluster: Cluster, broker: ChangingBroker,
                                                      night: str) -> None:
    topic = subscribed(cluster, broker, "Europe/Berlin")
    broker.open_from[0] = 15  # The replay does not reach the end, as if the topic were busy.
    produce(topic, 1, ts=f"{night} 02:30:00")
    produce(topic, 20, ts="2025-01-05 10:00:00")
    topic.await_commit(15)
    assert topic.count() == 14 and topic.aside() == [("invalid",)]


def test_a_change_during_a_replay_saves_no_message_twice(cluster: Cluster, broker: ChangingBroker) -> None:
    topic = subscribed(cluster, broker, "Asia/Dubai")
    topic.await_commit(produce(topic, 20))
    topic.disable()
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
    cluster.form()
    return cluster


@pytest.mark.slow
@pytest.mark.parametrize("way", ["enabled", "with another group"])
def test_the_open_passes_of_0_5_0_give_their_zone_to_no_later_message(
        make_cluster: Callable[..., Cluster], broker: ChangingBroker, way: str) -> None:
    cluster = release_0_5_0(make_cluster())
    topic = subscribed(cluster, broker, "Asia/Dubai")
    topic.await_commit(produce(topic, 10))
    commits = broker.commits
    eventually(lambda: broker.commits > commits + 1)  # The catalog then knows that it has an offset.
    broker.keeps_offsets = False
    produce(topic, 10)
    eventually(lambda: topic.count() == 20)
    topic.alter("DISABLE")
    cluster.program = PREVIOUS
    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.restart()
    eventually(lambda: cluster.run("upgrade", "--finalize", check=False).returncode == 0)
    upgrade(cluster)
    broker.keeps_offsets = True
    for kind in "SUBSCRIPTION", "TABLE":
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has not run since"):
            topic.node.sql(f"ALTER {kind} {topic.table} SET (zone = 'Asia/Tokyo')")
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="another group.id"):
        create(topic, "zone = 'Asia/Tokyo'")
    if way == "enabled":
        create(topic, "readers = 1")
        change_zone(topic)
    else:
        broker.offsets[topic.table, 0] = 20, ""
        create(topic, "zone = 'Asia/Tokyo'", "group.id=other")
    topic.await_commit(produce(topic, 5))
    assert counts_by_zone(topic) == [20, 5]


@pytest.mark.slow
@pytest.mark.parametrize("anew", [False, True])
def test_a_refresh_after_an_upgrade_and_a_change_saves_no_message_twice(
        old_cluster: Cluster, broker: ChangingBroker, anew: bool) -> None:
    topic = subscribed(old_cluster, broker, "Asia/Dubai")
    produce(topic, 1, volts=230)
    topic.await_commit(produce(topic, 9))
    if anew:
        topic.unsubscribe()
        create(topic, "readers = 1")
    upgrade(old_cluster)
    topic.await_commit(produce(topic, 10))
    change_zone(topic)
    topic.node.sql(f"ALTER TABLE {topic.table} ADD COLUMN volts int")
    topic.alter("REFRESH PUBLICATION")
    eventually(lambda: topic.node.sql(f"SELECT 1 FROM {topic.table} WHERE volts = 230"))
    topic.await_commit(produce(topic, 1))
    assert topic.count() == 21


@pytest.mark.slow
def test_a_pass_that_0_5_1_left_open_gives_its_zone_to_no_later_message(old_cluster: Cluster,
                                                                        broker: ChangingBroker) -> None:
    topic = subscribed(old_cluster, broker, "Asia/Dubai")
    topic.await_commit(produce(topic, 10))
    log, broker.missing_as = broker.topics.pop(topic.table), DENIED
    old_cluster.restart()
    topic.alter("SET (zone = 'Asia/Tokyo')")
    upgrade(old_cluster)
    log[0] += [log[0][0].replace('"meter": 0', f'"meter": {meter}') for meter in range(10, 15)]
    broker.topics[topic.table] = log
    eventually(lambda: "from offset 10 on" in str(topic.readers("error")) or topic.count() > 10)
    assert topic.count() == 10
    broker.offsets[topic.table, 0] = 10, ""
    topic.await_commit(15)
    assert counts_by_zone(topic) == [10, 5]
    eventually(lambda: topic.readers("state") == {("running",)})


@pytest.mark.slow
def test_a_first_zone_applies_to_all_that_comes_after_a_failover(cluster: Cluster,
                                                                 broker: ChangingBroker) -> None:
    topic = ChangingTopic(cluster[0], broker)
    topic.node.sql(f"ALTER TABLE {topic.table} ADD COLUMN sent timestamptz")
    topic.make([])
    topic.subscribe("earliest")
    topic.await_commit(produce(topic, 10, ts=at(0)))
    log, broker.missing_as = broker.topics.pop(topic.table), DENIED
    cluster.restart()
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has yet to finish"):
        topic.alter("SET (zone = 'Asia/Tokyo')")
    broker.topics[topic.table] = log
    eventually(lambda: topic.readers("state, lag") == {("running", 0)})
    topic.alter("SET (zone = 'Asia/Tokyo')")
    topic.await_commit(produce(topic, 5, ts=at(0), sent="2025-01-05 09:00"))
    assert topic.node.sql(f"SELECT count(*) FROM {topic.table} WHERE sent = '2025-01-05 00:00Z'") == [(5,)]


@pytest.mark.slow
def test_finalizing_names_the_subscriptions_that_inferred_the_repeated_hour(
        old_cluster: Cluster, broker: ChangingBroker) -> None:
    inferring = subscribed(old_cluster, broker, "Europe/Berlin")
    other = subscribed(old_cluster, broker, "Asia/Dubai")
    for node in old_cluster.nodes:
        node.program = None
    old_cluster.restart()
    old_cluster.await_health()
    refusal = old_cluster.run("upgrade", "--finalize", check=False, input="")
    said = refusal.stdout + refusal.stderr
    assert refusal.returncode != 0 and inferring.table in said and other.table not in said
