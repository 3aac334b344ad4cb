"""What becomes of a subscription's feeds when it is dropped."""

from collections.abc import Iterator
from contextlib import closing, suppress

import psycopg
import pytest

from broker import Broker
from cluster import Cluster, eventually
from meters import at
from test_kafka import Topic


@pytest.fixture
def topic(shared_cluster: Cluster) -> Iterator[Topic]:
    with closing(Broker()) as broker:
        made = Topic(shared_cluster[0], broker, partitions=2)
        yield made
        made.node.sql(f"DROP SUBSCRIPTION {made.table}")


def test_a_drop_releases_no_time_that_a_partition_had_not_reached(topic: Topic) -> None:
    topic.produce(0, [20])
    topic.produce(1, [500])
    topic.subscribe()
    eventually(lambda: topic.watermark() == at(15) and topic.committed(1) == 5)
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    eventually(lambda: set(topic.feeds().values()) == {"closed"})
    assert topic.watermark() == at(15)
    topic.produce(0, [30])
    topic.subscribe()
    eventually(lambda: topic.count() == 15)


def test_the_feeds_close_though_the_reader_stops_just_after_the_drop(cluster: Cluster) -> None:
    with closing(Broker()) as broker:
        topic = Topic(cluster[0], broker, partitions=1)
        topic.subscribe(", readers = 1")
        topic.produce(0, [0])
        eventually(lambda: topic.committed() == 5)
        [(address,)] = topic.readers("node")
        topic.node = next(node for node in cluster.nodes if node.address != address)
        topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
        next(node for node in cluster.nodes if node.address == address).kill()

        def are_closed() -> bool:
            with suppress(psycopg.OperationalError):  # The table's clock may be electing its leader.
                return set(topic.feeds().values()) == {"closed"}
            return False

        eventually(are_closed)


def test_the_feeds_of_a_topic_that_is_taken_out_close(topic: Topic) -> None:
    name = topic.table
    topic.broker.create_topic("other", 1)
    create = f"""CREATE SUBSCRIPTION {name} CONNECTION 'bootstrap.servers={topic.broker.address}'
                 PUBLICATION %s WITH (table = '{name}')"""
    topic.node.sql(create % f"{name}, other")
    eventually(lambda: len(topic.feeds()) == 3)
    topic.node.sql(f"DROP SUBSCRIPTION {name}")
    topic.node.sql(create % name)
    eventually(lambda: topic.feeds()[f"{name}/other/0"] == "closed", 20)
    assert topic.feeds()[f"{name}/{name}/0"] == "open"
