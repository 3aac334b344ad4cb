"""Kafka topics that feed a table of meters."""

import json
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from harness.broker import Broker
from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster, Node, eventually
from harness.meters import StrictMeters, reading


def readers_started(cluster: Cluster) -> int:
    return sum(node.metric("millrace_kafka_readers_started_total") for node in cluster.nodes)


def first_reader(cluster: Cluster, topic: StrictMeters) -> Node:
    [(address,)] = eventually(lambda: topic.node.sql(f"""SELECT node FROM millrace.subscriptions
        WHERE subscription = '{topic.table}' AND reader = 0 AND node IS NOT NULL"""))
    return next(node for node in cluster.nodes if node.address == address)


class Topic(StrictMeters):
    """A table, with a topic, a subscription and a consumer group of the same name."""

    def __init__(self, node: Node, broker: Broker, partitions: int, options: str = "") -> None:
        super().__init__(node, options)
        self.broker = broker
        broker.create_topic(self.table, partitions)

    def subscribe(self, options: str = "") -> None:
        self.node.sql(f"""CREATE SUBSCRIPTION {self.table}
                          CONNECTION 'bootstrap.servers={self.broker.address} group.id={self.table}'
                          PUBLICATION {self.table} WITH (table = '{self.table}' {options})""")

    def produce(self, partition: int, seconds: Iterable[float], *options: str) -> None:
        """Five meters of the partition's own report at each of these times."""
        records = (reading(partition * 5 + meter, second) for second in seconds for meter in range(5))
        self.broker.produce(self.table, partition, map(json.dumps, records), *options)

    def readers(self, columns: str) -> list[tuple[Any, ...]]:
        return self.node.sql(f"""SELECT {columns} FROM millrace.subscriptions
                                 WHERE subscription = '{self.table}' ORDER BY reader""")

    @contextmanager
    def counting(self, cluster: Cluster, columns: str, *expected: tuple[object, ...]) -> Iterator[None]:
        """The readers that the block starts must come to show that. Only one that an election has started
        once more, and that counts from zero again, is excused."""
        before = readers_started(cluster)
        yield
        eventually(lambda: self.readers(columns) == [*expected]
                   or readers_started(cluster) - before > len(expected))

    def feeds(self) -> dict[str, str]:
        query = f"SELECT feed, state FROM millrace.feeds WHERE table_name = '{self.table}'"
        return {feed: state for feed, state in self.node.sql(query)}

    def committed(self, partition: int = 0) -> int:
        return self.broker.committed(self.table, partition, group=self.table)


class ChangingTopic(StrictMeters):
    """The same on a broker whose logs a test can replace."""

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

    def alter(self, *actions: str) -> None:
        for action in actions:
            self.node.sql(f"ALTER SUBSCRIPTION {self.table} {action}")

    def disable(self) -> None:
        self.alter("DISABLE")
        eventually(lambda: self.readers("state") == {("disabled",)})

    def readers(self, columns: str) -> set[tuple[Any, ...]]:
        return {*self.node.sql(f"SELECT {columns} FROM millrace.subscriptions")}

    def await_commit(self, offset: int) -> None:
        eventually(lambda: self.broker.offsets.get((self.table, 0), (-1, ""))[0] == offset)
