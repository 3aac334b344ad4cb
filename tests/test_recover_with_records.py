"""What `millrace recover --accept-loss` leaves of a table, and what is written to it afterwards."""

from typing import Any

from cluster import Cluster, Node, eventually
from meters import Meters, at, reading

METERS = 50


def create(node: Node) -> Meters:
    """A feed that never sends holds the watermark, so that nothing sent again is late."""
    meters = Meters(node)
    node.sql(f"CALL open_feed('{meters.table}', 'idle')")
    return meters


def send(meters: Meters, second: int) -> Any:
    """Returns None if told to try again."""
    reply = meters.send(*(reading(meter, second) for meter in range(METERS)), feed="north")
    assert reply.status in (200, 503), reply
    return reply.json() if reply.status == 200 else None


def write(meters: Meters, seconds: range) -> dict[str, int]:
    """Sends a reading of each meter for each second, a request a second. Counts the outcomes."""
    counts = {"saved": 0, "duplicate": 0}
    for second in seconds:
        reply = eventually(lambda: send(meters, second))
        for outcome in counts:
            counts[outcome] += reply[outcome]
    return counts


def assert_holds_everywhere(cluster: Cluster, meters: Meters, seconds: int) -> None:
    """Asks with each node in turn down."""
    meters.node = cluster[0]
    meters.node.sql(f"CALL seal('{meters.table}', '{at(seconds)}')")
    finals = [(at(end), meter, 10) for end in range(10, seconds + 1, 10) for meter in range(METERS)]
    for number, node in enumerate(cluster.nodes):
        node.kill()
        meters.node = cluster[number - 1]
        assert meters.count() == seconds * METERS
        assert meters.finals() == finals
        node.start()
        cluster.await_health()


def test_a_lone_survivor_keeps_its_records_and_what_is_written_next(cluster: Cluster) -> None:
    meters = create(cluster[2])
    write(meters, range(20))
    cluster.await_health()
    for node in cluster.nodes[:2]:
        node.wipe()
    cluster.run("recover", "--accept-loss")

    kept = meters.count()
    assert write(meters, range(20))["duplicate"] >= kept > 0
    write(meters, range(20, 40))
    cluster[2].restart()
    for node in cluster.nodes[:2]:
        node.start()
    cluster.await_health()
    write(meters, range(40, 50))
    cluster.restart()
    assert_holds_everywhere(cluster, meters, 50)


def test_what_a_survivor_had_missed_is_lost_and_can_be_sent_again(cluster: Cluster) -> None:
    meters = create(cluster[0])
    write(meters, range(10))
    cluster.await_health()
    cluster[2].kill()
    write(meters, range(10, 20))
    for node in cluster.nodes[:2]:
        node.wipe()
    for node in cluster.nodes:
        node.start()
    cluster.run("recover", "--accept-loss")
    cluster.await_health()

    kept = meters.count()
    assert 0 < kept <= 10 * METERS
    assert write(meters, range(30))["duplicate"] >= kept
    assert meters.count() == 30 * METERS
    cluster.restart()
    assert_holds_everywhere(cluster, meters, 30)
