"""A table of meters whose alarms are published."""

import json
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from functools import reduce
from typing import Any

from harness.cluster import Cluster, Node, eventually
from harness.meters import START, Meters, at, reading
from harness.receiver import Post, Receiver
from harness.transactional_broker import Message, TransactionalBroker

Rows = dict[tuple[str, int], float]  # The load, by the window's end and the meter.


def clears(message: Any, window_end: str) -> bool:
    time = datetime.fromisoformat
    after = time(message["after"] or "0001-01-01T00:00Z")
    return after < time(window_end) < time(message["before"] or "9999-01-01T00:00Z")


def with_message(rows: Rows, message: Any) -> Rows:
    if message["type"] == "clear":
        return {key: kw for key, kw in rows.items() if not clears(message, key[0])}
    end = message["window_end"]
    removed = {row["meter"] for row in message["removed"]}
    kept = {key: kw for key, kw in rows.items()
            if key[0] != end or not (message["whole"] or key[1] in removed)}
    return kept | {(end, row["meter"]): row["kw"] for row in message["rows"]}


def messages_in(posts: Iterable[Post]) -> Iterator[Any]:
    """But for those of batches that are repeats."""
    sequence = 0
    for batch in map(Post.json, posts):
        yield from batch["messages"] if batch["sequence"] > sequence else []
        sequence = max(sequence, batch["sequence"])


def copy_at(receiver: Receiver) -> Rows:
    """What it has if it does as the manual says."""
    return reduce(with_message, messages_in(list(receiver.posts)), {})


def copy_of(messages: Iterable[Message]) -> Rows:
    """What a consumer has of a topic in either mode."""
    rows: Rows = {}
    for message in messages:
        key, value = json.loads(message.key), json.loads(message.value or "{}")
        if value.get("op") == "clear":
            rows = {place: kw for place, kw in rows.items() if not clears(value, place[0])}
            continue
        place, row = (key["window_end"], key["meter"]), value.get("row") if "op" in value else value
        assert value.get("op") != "add" or place not in rows, f"{value} came twice"
        if row:
            rows[place] = row["kw"]
        else:
            rows.pop(place, None)
    return rows


class Alarms(Meters):
    """Its view has the meters whose load is 10 or more. The publication has the table's name."""

    def __init__(self, node: Node, options: str = "", partitions: int = 4) -> None:
        super().__init__(node, f", allowed_lateness = 'forever' {options}", partitions=partitions)

    def select(self, window: str) -> str:
        return super().select(window) + " HAVING sum(kw) >= 10"

    def publish(self, options: str) -> None:
        self.node.sql(f"CREATE PUBLICATION {self.table} FOR TABLE {self.view} WITH ({options})")

    def alter(self, options: str) -> None:
        self.node.sql(f"ALTER PUBLICATION {self.table} SET ({options})")

    def disable(self) -> None:
        self.alter("enabled = false")
        eventually(lambda: self.status("state") == "disabled")

    def await_stop(self, cause: str) -> None:
        eventually(lambda: self.status(f"state = 'stopped' AND error LIKE '%{cause}%'"))

    def delete_unseen(self, cluster: Cluster, meter: int, seconds: int) -> None:
        """Deletes a record and enables the publication. No merger can tell, so the window comes whole."""
        self.node.sql(f"DELETE FROM {self.table} WHERE meter = {meter} AND ts = '{at(seconds)}'")
        cluster.restart()
        self.alter("enabled = true")

    def close_window(self, end: int, loads: dict[int, int]) -> None:
        self.save(*(reading(meter, end - 5, kw) for meter, kw in loads.items()), feed="f", progress=at(end))

    def rows(self) -> Rows:
        return {(at((end - START).total_seconds()), meter): float(kw) for end, meter, kw in self.node.sql(
            f"SELECT window_end, meter, kw FROM {self.view} WHERE window_status IN ('final', 'restated')")}

    def delete_across_years(self, options: str, copy: Callable[[], Rows]) -> None:
        """Publishes windows that lie years apart, and then deletes records from most of them."""
        year = 365 * 86_400
        for years_ago, meters in enumerate([[1], [1, 2], [2], [1], [1]]):
            self.save(*(reading(meter, -years_ago * year, 10) for meter in meters))
        self.publish(f"{options}, from = '{at(-5 * year)}'")
        self.close_window(20, {3: 10})
        eventually(lambda: len(copy()) == 7)
        self.node.sql(f"DELETE FROM {self.table} WHERE meter = 1 AND ts > '{at(-2 * year)}'")
        self.node.sql(f"DELETE FROM {self.table} WHERE ts < '{at(-2 * year)}'")
        eventually(lambda: sorted(copy()) == [(at(10 - 2 * year), 2), (at(10 - year), 2), (at(20), 3)])
        self.node.sql(f"DROP PUBLICATION {self.table}")

    def status(self, column: str) -> Any:
        query = f"SELECT {column} FROM millrace.publications WHERE publication = '{self.table}'"
        return self.node.sql(query)[0][0]

    def leave_sender(self, cluster: Cluster) -> Node:
        """Returns the node that sends the publication, and talks to another from now on."""
        address = eventually(lambda: self.status("node"))
        self.node = next(node for node in cluster.nodes if node.address != address)
        return next(node for node in cluster.nodes if node.address == address)


class Destinations:
    def __init__(self) -> None:
        self.broker, self.receiver = TransactionalBroker(), Receiver()
        self.broker.create_topic("t", 2)
        self.kafka = f"connector = kafka, connection = 'bootstrap.servers={self.broker.address}', topic = t"
        self.webhook = f"connector = webhook, url = '{self.receiver.url}'"

    def publish(self, alarms: Alarms) -> None:
        alarms.publish(self.webhook)
        alarms.node.sql(f"CREATE PUBLICATION {alarms.view} FOR TABLE {alarms.view} WITH ({self.kafka})")

    def in_topic(self) -> Rows:
        """What a consumer has if it has missed nothing, and does as the manual says."""
        return copy_of(list(self.broker.delivered))

    def await_copy(self, alarms: Alarms, count: int) -> None:
        eventually(lambda: len(rows := self.in_topic()) == count and rows == alarms.rows())

    def await_rows(self, rows: Rows) -> None:
        try:
            eventually(lambda: self.in_topic() == rows == copy_at(self.receiver))
        except AssertionError as error:
            error.add_note(f"wanted {rows}\ntopic {self.in_topic()}\nwebhook {copy_at(self.receiver)}")
            raise

    def close(self) -> None:
        self.broker.close()
        self.receiver.close()
