"""No message is skipped when a Kafka topic changes under its subscription."""

from collections.abc import Iterator
from contextlib import closing

import pytest

from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster, eventually
from harness.topics import ChangingTopic


@pytest.fixture
def topic(shared_cluster: Cluster) -> Iterator[ChangingTopic]:
    with closing(ChangingBroker()) as broker:
        made = ChangingTopic(shared_cluster[0], broker)
        yield made
        made.node.sql(f"DROP TABLE {made.table} CASCADE")


@pytest.mark.parametrize("kept, new, watched", [
    (0, 150, True), (0, 100, True), (0, 30, True), (90, 60, True), (0, 150, False), (90, 60, False)])
def test_a_log_that_is_replaced_or_cut_short_is_read_again(topic: ChangingTopic, kept: int, new: int,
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


def test_a_busy_log_that_is_replaced_makes_none_of_the_new_one_late(topic: ChangingTopic) -> None:
    log: list[str] = []
    topic.make(log)
    topic.subscribe("earliest")
    for _ in range(3):
        log += topic.messages(10)
        eventually(lambda: topic.count() == len(log))
    topic.make(topic.messages(300))
    eventually(lambda: topic.count() + len(topic.aside()) == 330)
    assert topic.aside() == []


def test_a_topic_that_comes_back_with_fewer_partitions_is_read_whole(topic: ChangingTopic) -> None:
    topic.make([], [], [])
    topic.subscribe("latest", readers=2)
    topic.make(topic.messages(100), [], [])
    topic.await_commit(100)
    topic.make()
    topic.broker.offsets.clear()
    eventually(lambda: topic.readers("state") == {("failing",)})
    topic.make(topic.messages(150))
    eventually(lambda: topic.count() == 250 and topic.readers("state, lag") == {("running", 0)})


def test_the_feeds_of_partitions_that_are_gone_hold_no_finals(topic: ChangingTopic) -> None:
    topic.make([], [], [])
    topic.subscribe("earliest")
    topic.make(topic.messages(100))
    states = f"SELECT state FROM millrace.feeds WHERE feed LIKE '{topic.table}/%' ORDER BY feed"
    eventually(lambda: topic.node.sql(states) == [("open",), ("closed",), ("closed",)])
    eventually(topic.finals)


@pytest.mark.parametrize("watched", [True, False])
def test_latest_skips_only_what_was_there_at_first(topic: ChangingTopic, watched: bool) -> None:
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
