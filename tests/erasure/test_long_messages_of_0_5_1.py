"""0.5.1 set a long Kafka message aside in several rows, which do not say that they are parts."""

import json
from collections.abc import Callable
from contextlib import closing

import psycopg
import pytest

from harness.broker import Broker
from harness.cluster import Cluster, eventually
from harness.erasure import previous_release, upgrade
from harness.topics import Topic

pytestmark = pytest.mark.slow


def test_an_erasure_takes_the_last_part_too(make_cluster: Callable[..., Cluster]) -> None:
    cluster = previous_release(make_cluster())
    with closing(Broker()) as broker:
        topic = Topic(cluster[0], broker, partitions=1)
        messages = [{"meter": 4711, "note": "x" * 1_100_000, "name": "Ana"},
                    {"meter": 9, "note": "y" * 1_100_000, "name": "Bo"}]
        broker.produce(topic.table, 0, [*map(json.dumps, messages), "short"],
                       "-X", "message.max.bytes=9000000")
        topic.subscribe(", readers = 1")
        eventually(lambda: topic.committed() == 3)
        topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    for node in cluster.nodes:
        node.program = None
    cluster.restart()
    cluster.await_health()
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="in parts"):
        topic.node.sql(f"""CALL erase('{topic.table}', '{{"meter": 4711}}', doubtful_rows => 'erase')""")
    upgrade(cluster)
    assert len(topic.aside()) == 5
    topic.node.sql(f"""CALL erase('{topic.table}', '{{"meter": 4711}}')""")
    assert sorted(topic.aside("right(aside_raw, 5)")) == [('"Bo"}',), ("short",), ("yyyyy",)]
