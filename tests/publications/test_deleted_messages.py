"""Kafka deletes messages whose windows can still change."""

import json

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import at, reading
from harness.published import Alarms, Destinations


def test_a_row_leaves_though_its_message_is_gone(cluster: Cluster, destinations: Destinations) -> None:
    alarms, broker = Alarms(cluster[0]), destinations.broker
    broker.create_topic("t", 1)
    alarms.publish(destinations.kafka)
    for end in 10, 20, 30, 40:
        alarms.close_window(end, {1: 10, 3: 10, 4: 10})
    eventually(lambda: len(destinations.in_topic()) == 12)
    alarms.alter("enabled = false")
    eventually(lambda: alarms.status("state") == "disabled")
    broker.first["t"] = broker.delivered[8].offset   # The third window keeps its last message.
    alarms.node.sql(f"DELETE FROM {alarms.table} WHERE meter = 1 AND ts = '{at(25)}'")
    alarms.save(reading(2, 25, 10))
    cluster.restart()   # So that no merger can tell which rows have left.
    alarms.alter("enabled = true")
    eventually(lambda: destinations.in_topic() == alarms.rows() != {})
    keys = [json.loads(message.key) for message in broker.delivered]
    assert len({tuple((name, type(value)) for name, value in key.items()) for key in keys}) == 1
    kept = broker.delivered[8]
    assert [(each.key, each.value) for each in broker.delivered].count((kept.key, kept.value)) == 1


@known_issue("N4: a row whose message Kafka has deleted gets no tombstone of its own")
def test_a_row_gets_its_tombstone_though_its_message_is_gone(cluster: Cluster,
                                                             destinations: Destinations) -> None:
    """For a consumer that goes by keys alone, and knows no header."""
    alarms, broker = Alarms(cluster[0]), destinations.broker
    broker.create_topic("t", 1)
    alarms.publish(destinations.kafka)
    alarms.close_window(10, {1: 10})
    eventually(destinations.in_topic)
    alarms.alter("enabled = false")
    eventually(lambda: alarms.status("state") == "disabled")
    gone = broker.delivered[0]
    broker.first["t"] = gone.offset + 2   # The message, and its transaction's marker.
    alarms.node.sql(f"DELETE FROM {alarms.table}")
    alarms.save(reading(2, 5, 10))
    cluster.restart()   # So that no merger can tell which rows have left.
    alarms.alter("enabled = true")
    eventually(lambda: destinations.in_topic() == {(at(10), 2): 10})
    with where_it_shows():
        assert {message.key: message.value for message in broker.delivered}[gone.key] is None
