"""Publications to Kafka topics."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from datetime import timedelta
from typing import Any

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, TopicPartition

from harness.broker import Broker
from harness.changing_broker import API_VERSIONS, FETCH, METADATA, Request
from harness.cluster import Cluster, Node, eventually
from harness.meters import START, at, reading
from harness.published import Alarms, Rows
from harness.transactional_broker import TransactionalBroker

PARTITIONS = 3


@pytest.fixture
def broker() -> Iterator[TransactionalBroker]:
    with closing(TransactionalBroker()) as made:
        yield made


class Published(Alarms):
    def __init__(self, node: Node, broker: Broker | TransactionalBroker) -> None:
        super().__init__(node)
        self.broker = broker
        broker.create_topic(self.table, PARTITIONS)

    def destination(self) -> str:
        return f"""connector = 'kafka', connection = 'bootstrap.servers={self.broker.address}',
                   topic = '{self.table}'"""

    def start(self, options: str = "") -> None:
        self.publish(f"{self.destination()} {options}")

    def messages(self) -> list[tuple[Any, Any, dict[str, bytes]]]:
        """The keys, values and headers that a read_committed consumer gets."""
        found, ended = [], set[int]()
        with closing(Consumer({"bootstrap.servers": self.broker.address, "group.id": "test",
                               "isolation.level": "read_committed", "enable.auto.commit": False,
                               "enable.partition.eof": True, "fetch.wait.max.ms": 10})) as consumer:
            consumer.assign([TopicPartition(self.table, n, OFFSET_BEGINNING) for n in range(PARTITIONS)])
            while len(ended) < PARTITIONS:
                message = consumer.poll(60)
                if message.error():
                    assert message.error().code() == KafkaError._PARTITION_EOF
                    ended.add(message.partition())
                else:
                    found.append((json.loads(message.key()), message.value() and json.loads(message.value()),
                                  dict(message.headers())))
        return found

    def copy(self) -> Rows:
        """What the messages leave. Each must change something."""
        rows: Rows = {}
        for key, value, _ in self.messages():
            value = value.get("row") if value and "op" in value else value
            place = key["window_end"], key["meter"]
            if value is None:
                del rows[place]
            else:
                assert rows.get(place) != value["kw"], f"{value} came twice"
                rows[place] = value["kw"]
        return rows

    def await_copy(self, count: int) -> None:
        eventually(lambda: len(rows := self.copy()) == count and rows == self.rows())


@pytest.mark.parametrize("kind", [Broker, TransactionalBroker])
def test_rows_their_changes_and_tombstones(shared_cluster: Cluster,
                                           kind: Callable[[], Broker | TransactionalBroker]) -> None:
    with closing(kind()) as broker:
        alarms = Published(shared_cluster[0], broker)
        alarms.start(", mode = 'upsert'")   # librdkafka's mock cannot tell whether a topic is compacted.
        alarms.close_window(10, {1: 10, 2: 1})
        [(key, value, headers)] = eventually(alarms.messages)
        assert key == {"window_start": at(0), "window_end": at(10), "meter": 1}
        assert value == key | {"kw": 10}
        assert (headers["view"], headers["status"]) == (alarms.view.encode(), b"final")

        alarms.close_window(20, {1: 20, 2: 20, 3: 20})
        alarms.await_copy(4)
        alarms.save(reading(2, 1, 9), reading(1, 11, -15), reading(2, 11, 1))
        alarms.await_copy(4)
        assert len(alarms.messages()) == 7

        # A new sender knows what was sent only from the topic.
        alarms.alter("enabled = false")
        eventually(lambda: alarms.status("state") == "disabled")
        alarms.node.sql(f"DELETE FROM {alarms.table} WHERE ts < '{at(10)}' OR meter = 3")
        alarms.alter("enabled = true")
        alarms.await_copy(1)
        eventually(lambda: alarms.status("sent_through") == START + timedelta(seconds=20))
        eventually(lambda: alarms.status("lag") == timedelta(0))
        alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


@pytest.mark.parametrize("mode", ["upsert", "append"])
@pytest.mark.parametrize("moment", ["before_commit", "after_commit"])
def test_a_sender_that_stalls_in_a_commit_is_replaced_and_no_row_comes_twice(
        cluster: Cluster, broker: TransactionalBroker, moment: str, mode: str) -> None:
    alarms = Published(cluster[0], broker)
    alarms.start(f", mode = {mode}")
    alarms.close_window(10, {1: 10, 2: 10})
    alarms.await_copy(2)
    reached, released = threading.Event(), threading.Event()

    def stall() -> None:
        reached.set()
        released.wait()

    setattr(broker, moment, stall)
    alarms.save(reading(1, 15, 10), reading(2, 15, 10), reading(1, 25, 10), feed="f", progress=at(30))
    assert reached.wait(60)
    sender = alarms.leave_sender(cluster)
    sender.pause()
    setattr(broker, moment, lambda: None)
    alarms.save(reading(1, 1, -5), reading(1, 11, -5), reading(1, 21, -5))
    alarms.close_window(40, {1: 10})
    alarms.await_copy(3)

    released.set()
    sender.resume()
    eventually(lambda: broker.fenced or moment == "after_commit")
    alarms.close_window(50, {1: 10})
    alarms.await_copy(4)
    cluster.restart()
    alarms.close_window(60, {1: 10})
    alarms.await_copy(5)


def test_a_window_too_large_to_remember_is_compared_on_disk(make_cluster: Callable[..., Cluster],
                                                            broker: TransactionalBroker) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    alarms = Published(cluster[0], broker)
    alarms.start()
    alarms.close_window(10, dict.fromkeys(range(20_000), 10))
    eventually(lambda: len(broker.delivered) == 20_000)
    alarms.alter("enabled = false")
    eventually(lambda: alarms.status("state") == "disabled")
    alarms.save(*(reading(meter, 1, 1 - meter % 200) for meter in range(0, 20_000, 100)))
    alarms.alter("enabled = true")
    eventually(lambda: len(broker.delivered) > 20_000)
    alarms.await_copy(19_900)
    assert len(broker.delivered) == 20_200
    assert sum(node.metric("millrace_query_spilled_bytes_total") for node in cluster.nodes) > 0


def test_finals_go_on_while_the_topic_is_read_for_a_change(shared_cluster: Cluster,
                                                           broker: TransactionalBroker) -> None:
    alarms = Published(shared_cluster[0], broker)
    alarms.start()
    alarms.close_window(10, {1: 10})
    eventually(lambda: broker.delivered)
    reached, released = threading.Event(), threading.Event()
    version, fetch = broker.answers[FETCH]

    def stall(request: Request) -> bytes:
        reached.set()
        released.wait()
        return fetch(request)

    def is_sent(end: int) -> bool:
        return bool(alarms.status(f"sent_through = '{at(end)}'"))

    # Until a sender starts from a cursor that has passed the first window, and so does not know it.
    for end in range(20, 1000, 20):
        broker.answers[FETCH] = version, fetch
        alarms.alter("enabled = false")
        eventually(lambda: alarms.status("state") == "disabled")
        elections = shared_cluster.elections()
        alarms.alter("enabled = true")
        alarms.close_window(end, {1: 10})
        eventually(lambda: is_sent(end))
        reached.clear()
        released.clear()
        broker.answers[FETCH], count = (version, stall), len(broker.delivered)
        alarms.save(reading(1, end / 1000, 1))
        eventually(lambda: reached.is_set() or len(broker.delivered) > count)
        is_reading = reached.is_set()
        try:
            alarms.close_window(end + 10, {1: 10})
            # A sender that an election starts has to read the topic before it sends anything.
            eventually(lambda: is_sent(end + 10) or shared_cluster.elections() > elections)
            if is_reading and is_sent(end + 10):
                break
        finally:
            released.set()
    else:
        pytest.fail("no final was sent while the topic was read")
    alarms.await_copy(end // 10 + 1)
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


def test_changes_before_restate_within_are_sent(shared_cluster: Cluster, broker: TransactionalBroker) -> None:
    alarms = Published(shared_cluster[0], broker)
    alarms.node.sql(f"ALTER MATERIALIZED VIEW {alarms.view} SET (restate_within = '10 seconds')")
    alarms.close_window(10, {1: 10})
    alarms.close_window(20, {1: 10, 2: 10})
    alarms.close_window(600, {1: 10})
    alarms.start(f", from = '{at(10)}'")
    eventually(lambda: len(broker.delivered) == 3)
    alarms.save(reading(1, 1, 1), reading(1, 11, 1), reading(2, 11, -1))
    eventually(lambda: alarms.copy() == {(at(20), 1): 11, (at(600), 1): 10})
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


def test_a_deletion_that_spans_years(shared_cluster: Cluster, broker: TransactionalBroker) -> None:
    alarms = Published(shared_cluster[0], broker)
    alarms.delete_across_years(alarms.destination(), alarms.copy)


def test_a_group_keeps_its_key_when_its_spelling_changes(shared_cluster: Cluster,
                                                         broker: TransactionalBroker) -> None:
    alarms = Published(shared_cluster[0], broker)
    alarms.view += "_by_note"
    alarms.node.sql(f"""CREATE MATERIALIZED VIEW {alarms.view} AS SELECT note::numeric AS size, count(*) AS n
                        FROM TUMBLE({alarms.table}, ts, '10 seconds') GROUP BY window_end, 1""")
    alarms.start()
    alarms.save(reading(1, 1, note="1.50"), feed="f", progress=at(10))
    eventually(lambda: broker.delivered)
    alarms.save(reading(2, 1, note="1.500"))
    eventually(lambda: len(broker.delivered) == 2)
    assert broker.delivered[0].key == broker.delivered[1].key
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


def test_a_failed_window_stops_it_until_the_record_is_mended(shared_cluster: Cluster,
                                                             broker: TransactionalBroker) -> None:
    alarms = Published(shared_cluster[0], broker)
    alarms.view += "_inverse"
    alarms.node.sql(f"""CREATE MATERIALIZED VIEW {alarms.view} AS SELECT window_end, meter, 8 / sum(kw) AS kw
                        FROM TUMBLE({alarms.table}, ts, '10 seconds') GROUP BY 1, 2""")
    alarms.start()
    alarms.save(reading(1, 5, 1), reading(1, 15, 0), reading(1, 25, 2), feed="f", progress=at(30))
    eventually(lambda: alarms.status("state = 'stopped' AND error LIKE '%division by zero%'"))
    assert alarms.copy() == {(at(10), 1): 8}
    alarms.node.sql(f"UPDATE {alarms.table} SET kw = 4 WHERE kw = 0")
    alarms.await_copy(3)
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


def test_it_waits_for_a_missing_topic_and_says_so(shared_cluster: Cluster,
                                                  broker: TransactionalBroker) -> None:
    alarms = Published(shared_cluster[0], broker)
    broker.delete(alarms.table)
    alarms.start()
    alarms.close_window(10, {1: 10})
    eventually(lambda: alarms.status("state = 'failing' AND error LIKE '%Unknown topic%'"))
    broker.create_topic(alarms.table, PARTITIONS)
    alarms.await_copy(1)
    eventually(lambda: alarms.status("state = 'running' AND error IS NULL"))
    eventually(lambda: sum(node.metric("millrace_kafka_threads") for node in shared_cluster.nodes) > 0)
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")
    eventually(lambda: sum(node.metric("millrace_kafka_threads") for node in shared_cluster.nodes) == 0)


def test_a_view_on_a_view_that_joins_a_dimension(shared_cluster: Cluster,
                                                 broker: TransactionalBroker) -> None:
    alarms = Published(shared_cluster[0], broker)
    alarms.view = "peaks"
    for statement in f"""
            CREATE TABLE mains (meter bigint, since timestamptz, main int, PRIMARY KEY (meter, since))
              WITH (valid_from = 'since');
            INSERT INTO mains VALUES (1, '{at(0)}', 7), (2, '{at(0)}', 8);
            CREATE MATERIALIZED VIEW by_main WITH (retention = '1 year') AS
              SELECT window_start, main, sum(kw) AS kw
              FROM TUMBLE({alarms.table}, ts, '10 seconds', closed => 'right') r
              JOIN AS_OF(mains, r.ts, closed => 'left') m ON m.meter = r.meter GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW peaks AS SELECT window_end, main AS meter, max(kw) AS kw
              FROM TUMBLE(by_main, window_start, '20 seconds') GROUP BY 1, 2""".split(";"):
        alarms.node.sql(statement)
    alarms.start()
    alarms.save(reading(1, 5, 1), reading(2, 5, 2), reading(1, 20, 2), feed="f", progress=at(21))
    eventually(lambda: alarms.copy() == {(at(20), 7): 2, (at(20), 8): 2})
    alarms.node.sql(f"INSERT INTO mains VALUES (2, '{at(1)}', 7)")
    eventually(lambda: alarms.copy() == {(at(20), 7): 3})
    alarms.node.sql("DROP TABLE mains CASCADE")


def test_a_broker_that_is_slow_to_accept_a_client_is_waited_for(shared_cluster: Cluster,
                                                                broker: TransactionalBroker) -> None:
    version, greet = broker.answers[API_VERSIONS]

    def slowly(request: Request) -> bytes:
        time.sleep(0 if has_asked.is_set() else 1.7)   # Each connection asks twice.
        return greet(request)

    def describe(request: Request) -> bytes:
        has_asked.set()
        return broker.metadata(request)

    has_asked = threading.Event()
    broker.answers |= {API_VERSIONS: (version, slowly), METADATA: (0, describe)}
    alarms = Alarms(shared_cluster[0])
    broker.create_topic("t", 1)
    alarms.publish(f"connector = kafka, connection = 'bootstrap.servers={broker.address}', topic = t")
    alarms.close_window(10, {1: 10})
    eventually(lambda: broker.delivered)
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


def test_a_row_that_is_too_large_for_kafka_is_named_by_its_window(shared_cluster: Cluster,
                                                                  broker: TransactionalBroker) -> None:
    alarms = Alarms(shared_cluster[0])
    alarms.node.sql(f"""DROP MATERIALIZED VIEW {alarms.view}; CREATE MATERIALIZED VIEW {alarms.view} AS
                        SELECT window_end, repeat('x', sum(kw)::int)
                        FROM TUMBLE({alarms.table}, ts, '10 seconds') GROUP BY 1""")
    broker.create_topic("t", 1)
    alarms.publish(f"""connector = kafka, topic = t,
                       connection = 'bootstrap.servers={broker.address} message.max.bytes=1000'""")
    alarms.close_window(10, {1: 2000})
    eventually(lambda: "too large" in (error := str(alarms.status("error"))) and at(10) in error)
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")
