"""What librdkafka's clients take of a node."""

import resource
import subprocess
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest

from harness.broker import Broker
from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster, Node, eventually
from harness.topics import ChangingTopic, Topic


def threads(node: Node, name: str = "rdk:") -> int:
    assert node.process
    count = 0
    for file in Path(f"/proc/{node.process.pid}/task").glob("*/comm"):
        with suppress(OSError):
            count += file.read_text().startswith(name)
    return count


def test_a_deleted_topic_leaves_no_thread_behind(cluster: Cluster) -> None:
    with closing(ChangingBroker(10)) as broker:
        topic = ChangingTopic(cluster[0], broker)
        topic.make(topic.messages(10), topic.messages(10), topic.messages(10))
        topic.subscribe("earliest", readers=3)
        topic.await_commit(10)
        broker.delete(topic.table)
        eventually(lambda: topic.readers("state") == {("failing",)})
        topic.make(topic.messages(20), [], [])
        topic.await_commit(20)
        topic.unsubscribe()
        eventually(lambda: sum(map(threads, cluster.nodes)) == 0, 30)


def test_clients_are_shared_and_kept_within_a_fifth_of_the_open_files(
        make_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch) -> None:
    def limit() -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))

    with monkeypatch.context() as patch:
        patch.setattr(subprocess, "Popen", partial(subprocess.Popen, preexec_fn=limit))
        cluster = make_cluster()
        cluster.form()
    with closing(Broker(brokers=12)) as broker:
        broker.address = broker.address.split(",")[0]
        topics = [Topic(cluster[0], broker, partitions=4) for _ in range(8)]
        for topic in topics:
            topic.produce(3, [0])
            topic.subscribe(", readers = 4")
        refused = "SELECT 1 FROM millrace.subscriptions WHERE error LIKE '%136 threads and 408 open files%'"
        eventually(lambda: cluster[0].sql(refused))
        eventually(lambda: max(map(threads, cluster.nodes)) <= 136)
        for topic in topics[3:]:
            topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
        for topic in topics[:3]:
            eventually(lambda: topic.count() == 5 and {*topic.readers("state")} == {("running",)})
        eventually(lambda: max(threads(node, "rdk:main") for node in cluster.nodes) <= 3 + 2)
