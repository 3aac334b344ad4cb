"""Kafka deletes messages whose windows can still change."""

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import at, reading
from harness.published import Alarms, Destinations


@known_issue("N4: a window that comes whole sends no tombstone for a row whose message Kafka has deleted")
def test_a_row_gets_its_tombstone_though_its_message_is_gone(cluster: Cluster,
                                                             destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    destinations.broker.create_topic("t", 1)
    alarms.publish(destinations.kafka)
    alarms.close_window(10, {1: 10})
    eventually(destinations.in_topic)
    alarms.alter("enabled = false")
    eventually(lambda: alarms.status("state") == "disabled")
    destinations.broker.first["t"] = 2   # The message, and its transaction's marker.
    alarms.node.sql(f"DELETE FROM {alarms.table}")
    alarms.save(reading(2, 5, 10))
    cluster.restart()   # So that no merger can tell which rows have left.
    alarms.alter("enabled = true")
    eventually(lambda: (at(10), 2) in destinations.in_topic())
    with where_it_shows():
        assert destinations.in_topic() == {(at(10), 2): 10}
