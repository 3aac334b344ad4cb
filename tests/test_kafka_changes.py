"""No message is skipped when a Kafka topic changes under its subscription."""

import json
from collections.abc import Iterator
from contextlib import closing
from typing import Any

import pytest

from changing_broker import ChangingBroker
from cluster import Cluster, Node, eventually
from meters import Meters, reading


class Topic(Meters):
    def __init__(self, node: Node, broker: ChangingBroker) -> None:
        super().__init__(node)
        self.broker = broker
        self.seconds = 0

    def messages(self, count: int) -> list[str]:
        """New ones, each a second after the last, so that any which are read out of turn are late."""
        self.seconds += count
        return [json.dumps(reading(1, second)) for second in range(self.seconds - count, self.seconds)]

    def make(self, *partitions: list[str]) -> None:
        self.broker.topics[self.table] = list(partitions)

    def subscribe(self, reset: str, readers: int = 1, others: str = "") -> None:
        self.node.sql(f"""CREATE SUBSCRIPTION {self.table}
                          CONNECTION 'bootstrap.servers={self.broker.address} auto.offset.reset={reset}'
                          PUBLICATION {self.table} {others}
                          WITH (table = '{self.table}', readers = {readers})""")
        eventually(lambda: self.readers("state, lag") == {("running", 0)})

    def unsubscribe(self) -> None:
        self.node.sql(f"DROP SUBSCRIPTION {self.table}")
        states = f"SELECT DISTINCT state FROM millrace.feeds WHERE table_name = '{self.table}' AND feed <> ''"
        eventually(lambda: self.node.sql(states) == [("closed",)])

    def readers(self, columns: str) -> set[tuple[Any, ...]]:
        return {*self.node.sql(f"SELECT {columns} FROM millrace.subscriptions")}

    def await_commit(self, offset: int) -> None:
        eventually(lambda: self.broker.offsets.get((self.table, 0), (-1, ""))[0] == offset)


@pytest.fixture
def topic(shared_cluster: Cluster) -> Iterator[Topic]:
    with closing(ChangingBroker()) as broker:
        made = Topic(shared_cluster[0], broker)
        yield made
        made.node.sql(f"DROP TABLE {made.table} CASCADE")


@pytest.mark.parametrize("kept, new, watched", [
    (0, 150, True), (0, 100, True), (0, 30, True), (90, 60, True), (0, 150, False), (90, 60, False)])
def test_a_log_that_is_replaced_or_cut_short_is_read_again(topic: Topic, kept: int, new: int,
                                                           watched: bool) -> None:
    topic.make([])
    topic.subscribe("latest")
    topic.make(old := topic.messages(100))
    topic.await_commit(100)
    if not watched:
        topic.unsubscribe()
    topic.make(old[:kept] + topic.messages(new))
    if not watched:
        topic.subscribe("latest")
    eventually(lambda: topic.count() == 100 + new)
    eventually(lambda: topic.readers("state, lag, last_loss IS NOT NULL") == {("running", 0, True)})
    assert topic.aside() == []


def test_a_topic_that_comes_back_with_fewer_partitions_is_read_whole(topic: Topic) -> None:
    topic.make([], [], [])
    topic.subscribe("latest", readers=2)
    topic.make(topic.messages(100), [], [])
    topic.await_commit(100)
    topic.make()
    topic.broker.offsets.clear()
    eventually(lambda: topic.readers("state") == {("failing",)})
    topic.make(topic.messages(150))
    eventually(lambda: topic.count() == 250 and topic.readers("state, lag") == {("running", 0)})


def test_the_feeds_of_partitions_that_are_gone_hold_no_finals(topic: Topic) -> None:
    topic.make([], [], [])
    topic.subscribe("earliest")
    topic.make(topic.messages(100))
    states = f"SELECT state FROM millrace.feeds WHERE feed LIKE '{topic.table}/%' ORDER BY feed"
    eventually(lambda: topic.node.sql(states) == [("open",), ("closed",), ("closed",)])
    eventually(topic.finals)


@pytest.mark.parametrize("watched", [True, False])
def test_latest_skips_only_what_was_there_at_first(topic: Topic, watched: bool) -> None:
    history = topic.messages(10), topic.messages(10)
    topic.make(*history)
    topic.subscribe("latest", readers=2)
    if not watched:
        topic.unsubscribe()
    topic.make(*history, topic.messages(50))
    if not watched:
        topic.subscribe("latest", readers=2)
    eventually(lambda: topic.count() == 50)
    assert topic.readers("last_loss") == {(None,)}
