"""What becomes of a subscription's feeds when it is dropped, is behind, or has a broker that is down."""

import json
import threading
from collections.abc import Iterator
from contextlib import closing, suppress

import psycopg
import pytest
from confluent_kafka import Producer

from harness.broker import Broker
from harness.cluster import Cluster, eventually
from harness.meters import at, reading
from harness.topics import Topic, first_reader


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
        reader = first_reader(cluster, topic)
        topic.node = next(node for node in cluster.nodes if node is not reader)
        topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
        reader.kill()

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


@pytest.mark.parametrize("idle_after, timeout", [("never", "3 seconds"), ("1 second", "1 hour")])
def test_a_busy_partition_that_gives_no_records_is_quiet(topic: Topic, idle_after: str, timeout: str) -> None:
    producer = Producer({"bootstrap.servers": topic.broker.address, "linger.ms": 1})
    producer.list_topics(topic.table, timeout=60)
    done = threading.Event()

    def produce() -> None:
        while not done.wait(0.002):
            for partition in 0, 1:
                producer.produce(topic.table, str(partition), partition=partition)

    topic.node.sql(f"ALTER TABLE {topic.table} SET (feed_timeout = '{timeout}')")
    (producing := threading.Thread(target=produce)).start()
    try:
        topic.subscribe(f""", idle_after = '{idle_after}', transform = $$
            SELECT "offset" AS meter, '{at(20)}'::timestamptz AS ts FROM message WHERE value::int = 0$$""")
        topic.await_watermark(at(15))
    finally:
        done.set()
        producing.join()
        producer.flush(60)


@pytest.mark.parametrize("idle_after, timeout", [("never", "3 seconds"), ("1 second", "1 hour")])
def test_a_partition_of_invalid_and_future_messages_is_quiet(topic: Topic, idle_after: str,
                                                             timeout: str) -> None:
    def produce_until(watermark: str) -> bool:
        topic.produce(0, [20])
        topic.broker.produce(topic.table, 1, ["heartbeat", json.dumps(reading(9, 86_400))])
        return topic.watermark() == watermark

    topic.node.sql(f"ALTER TABLE {topic.table} SET (feed_timeout = '{timeout}')")
    topic.subscribe(f", idle_after = '{idle_after}'")
    eventually(lambda: produce_until(at(15)), 30)
    # Its next records count, though no more follow them.
    topic.produce(1, [40])
    progress = f"SELECT progress = '{at(35)}' FROM millrace.feeds WHERE feed LIKE '{topic.table}/%/1'"
    eventually(lambda: topic.node.sql(progress) == [(True,)])
    assert topic.count() == 10 and topic.aside("DISTINCT aside_reason") == [("future",), ("invalid",)]


@pytest.fixture
def spread(cluster: Cluster) -> Iterator[Topic]:
    """Partitions 0 and 1 are on the first broker and 2 is on the second. Each has readings of time 10."""
    with closing(Broker(brokers=2)) as broker:
        made = Topic(cluster[0], broker, partitions=3)
        broker.place(made.table, [1, 1, 2], group=made.table)
        for partition in range(3):
            made.produce(partition, [10])
        yield made


def states(topic: Topic) -> list[str]:
    return [state for _, state in sorted(topic.feeds().items())]


@pytest.mark.parametrize("leader", [2, -1], ids=["unreachable", "leaderless"])
def test_an_idle_partition_follows_though_another_broker_is_down(spread: Topic, leader: int) -> None:
    def progress() -> list[object]:
        return [time for (time,) in spread.node.sql("SELECT progress FROM millrace.feeds ORDER BY feed")]

    def follows() -> bool:
        spread.produce(0, [100])
        busy, idle, _ = progress()
        return busy == idle != before

    spread.subscribe(", readers = 1, idle_after = '1 second'")
    eventually(lambda: [spread.committed(partition) for partition in range(3)] == [5] * 3)
    eventually(lambda: spread.watermark() == at(5))
    before = progress()[2]
    spread.broker.stop(2)
    spread.broker.place(spread.table, [1, 1, leader], group=spread.table)
    eventually(lambda: spread.readers("state") == [("failing",)])
    eventually(follows)
    assert (progress()[2], spread.watermark()) == (before, at(5))
    eventually(lambda: spread.readers("state, lag, error IS NOT NULL") == [("failing", None, True)])
    spread.broker.place(spread.table, [1, 1, 2], group=spread.table)
    spread.broker.start(2)
    eventually(lambda: spread.watermark() == at(95) and spread.readers("state, lag") == [("running", 0)])


@pytest.mark.slow
def test_an_idle_partition_follows_though_another_broker_hangs(spread: Topic) -> None:
    spread.subscribe(", readers = 1, idle_after = '1 second'")
    eventually(lambda: spread.watermark() == at(5))
    spread.broker.delay(2, 600)
    eventually(lambda: spread.readers("state") == [("failing",)])
    spread.save(reading(99, 100), feed="ahead", progress=at(100))
    followers = f"SELECT count(*) FROM millrace.feeds WHERE progress = '{at(100)}'"
    eventually(lambda: spread.node.sql(followers) == [(3,)], 20)


def test_a_reader_that_starts_opens_only_the_silent_feeds_whose_ends_it_cannot_see(
        cluster: Cluster, spread: Topic) -> None:
    def time_out() -> bool:
        spread.produce(0, [20])
        return states(spread) == ["open", "silent", "silent"]

    spread.subscribe(", readers = 1")
    eventually(lambda: [spread.committed(partition) for partition in range(3)] == [5] * 3)
    spread.node.sql(f"ALTER TABLE {spread.table} SET (feed_timeout = '3 seconds')")
    eventually(time_out)
    spread.node.sql(f"ALTER TABLE {spread.table} SET (feed_timeout = '1 hour')")
    spread.broker.stop(2)
    cluster.restart()
    spread.produce(0, [100])
    eventually(lambda: spread.count() == 25)
    assert states(spread) == ["open", "silent", "open"]
    eventually(lambda: spread.readers("state") == [("failing",)])
    spread.broker.start(2)
    spread.produce(2, [30])   # It stands for a backlog, which is not late.
    eventually(lambda: spread.count() == 30)
