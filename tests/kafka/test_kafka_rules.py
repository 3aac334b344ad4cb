"""A message is saved once, though the zone or the transform that makes its key is changed."""

import json
from collections.abc import Iterator
from contextlib import closing

import pytest

from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster, eventually
from harness.meters import at
from harness.topics import ChangingTopic

EARLIER = """transform = $$SELECT (value->>'meter')::int AS meter,
                                  (value->>'ts')::timestamptz - INTERVAL '1 minute' AS ts FROM message$$"""
CREATE = """CREATE SUBSCRIPTION {table} CONNECTION 'bootstrap.servers={broker}' PUBLICATION {table}
            WITH (table = '{table}', %s)"""
CHANGES = {"zone": ["ALTER SUBSCRIPTION {table} SET (zone = 'Asia/Tokyo')"],
           "transform": [f"ALTER SUBSCRIPTION {{table}} SET ({EARLIER})"],
           "table": ["ALTER TABLE {table} SET (zone = 'Asia/Tokyo')"],
           "anew": ["DROP SUBSCRIPTION {table}", CREATE % "readers = 1, zone = 'Asia/Tokyo'"]}


@pytest.fixture
def topic(shared_cluster: Cluster) -> Iterator[ChangingTopic]:
    with closing(ChangingBroker()) as broker:
        made = ChangingTopic(shared_cluster[0], broker)
        made.make([])
        run(made, "ALTER TABLE {table} SET (zone = 'Asia/Dubai', allowed_lateness = 'forever')",
            CREATE % "readers = 1")
        yield made
        made.node.sql(f"DROP TABLE {made.table} CASCADE")


def run(topic: ChangingTopic, *statements: str) -> None:
    for statement in statements:
        topic.node.sql(statement.format(table=topic.table, broker=topic.broker.address))


def produce(topic: ChangingTopic, count: int, **more: object) -> None:
    """Each message has a meter of its own, and a local time."""
    [log] = topic.broker.topics[topic.table]
    log += [json.dumps({"meter": len(log) + n, "ts": at(0).removesuffix("Z"), **more}) for n in range(count)]


def assert_each_is_saved_once(topic: ChangingTopic) -> None:
    [log] = topic.broker.topics[topic.table]
    eventually(lambda: topic.node.sql(f"SELECT count(DISTINCT meter) FROM {topic.table}") == [(len(log),)])
    topic.await_commit(len(log))
    assert topic.count() == len(log)


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_beside_a_live_topic_saves_no_message_twice(topic: ChangingTopic, change: str) -> None:
    for saved in 10, 20, 30:
        produce(topic, 10)
        eventually(lambda: topic.count() == saved)
    run(topic, *CHANGES[change])

    def has_changed() -> bool:
        produce(topic, 1)
        return topic.node.sql(f"SELECT count(DISTINCT ts) FROM {topic.table}") == [(2,)]

    eventually(has_changed)
    assert_each_is_saved_once(topic)
