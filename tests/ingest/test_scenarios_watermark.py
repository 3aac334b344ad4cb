"""When windows close and what is late: cases that users of other stream systems have reported."""

import itertools
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import datetime, timedelta, timezone
from http.client import HTTPConnection

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import START, Meters, StrictMeters, at, ndjson, next_with, reading, subscribe

STRICT = ", allowed_lateness = '0'"


def test_the_last_window_of_a_quiet_stream_closes_under_idle_advance(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        meters.save(reading(1, 1), reading(1, 2), reading(1, 3), feed="north")
        # Only now, or the table could be idle before they are in.
        meters.node.sql(f"ALTER TABLE {meters.table} SET (idle_advance = '1 second')")
        assert [row["kw"] for row in next_with(messages, status="final")["rows"]] == [3]


def test_empty_partitions_hold_no_window_but_one_without_a_majority_does(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(5)
    cluster.form()
    meters = StrictMeters(cluster[0], partitions=64)
    meters.send(reading(1, 1), reading(1, 11), feed="north", progress=at(10))
    meters.await_watermark(at(10))
    assert meters.finals() == [(at(10), 1, 1)]

    replicas = meters.node.sql("SELECT partition_id, node, records FROM millrace.replicas")
    holders = {number: {node for other, node, _ in replicas if other == number} for number in range(64)}
    fed = max(replicas, key=lambda replica: replica[2])[0]
    victims = next(set(pair) for nodes in holders.values() for pair in itertools.combinations(nodes, 2)
                   if not set(pair) <= holders[fed])
    meters.node = next(node for node in cluster.nodes if node.address not in victims)
    with subscribe(meters.node, view=meters.view, emit="final", since=at(10)) as messages:
        for node in cluster.nodes:
            if node.address in victims:
                node.kill()
        meters.send(reading(1, 21), feed="north", progress=at(20))
        waits = []
        for message in itertools.islice(messages, 4):
            assert message["type"] == "progress" and (message["final_through"] or "") < at(20)
            waits += message["waiting_for"]
        assert any(wait.startswith(("partition", "table clock")) for wait in waits)

        next(node for node in cluster.nodes if node.address in victims).start()
        eventually(lambda: meters.send(reading(1, 21), feed="north", progress=at(20)).status == 200)
        assert next_with(messages, status="final")["window_end"] == at(20)


def test_a_slow_feed_is_not_taken_for_a_silent_one(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", feed_timeout = '2 seconds'" + STRICT)
    meters.node.sql(f"CALL open_feed('{meters.table}', 'slow')")

    def trickle() -> Iterator[bytes]:
        for second in range(10):
            yield ndjson([reading(1, second)]).encode()
            time.sleep(0.5)

    with closing(HTTPConnection(meters.node.http_address)) as slow, ThreadPoolExecutor() as pool:
        sending = pool.submit(slow.request, "POST", meters.path(feed="slow", progress=at(10)), trickle())
        while not sending.done():
            meters.send(reading(2, 500), feed="fast", progress=at(500))
            assert (meters.watermark() or "") <= at(10)
        assert slow.getresponse().status == 200
    meters.await_watermark(at(10))
    assert meters.finals() == [(at(10), 1, 10)] and meters.aside() == []


def test_records_from_wrong_clocks_make_no_others_late(cluster: Cluster) -> None:
    meters = Meters(cluster[0], STRICT)
    now = (datetime.now(timezone.utc) - START).total_seconds()
    for second in 0, 10:
        wrong = [reading(8, now + 7200), reading(9, now + second)]
        reply = meters.send(*wrong, *(reading(meter, second) for meter in range(5)), feed="north")
        assert (reply.json()["saved"], reply.json()["aside"]) == (6, [{"row": 1, "reason": "future"}])
        eventually(lambda: meters.watermark() == at(second - 5))
        cluster.restart()
    assert meters.send(reading(0, 6), feed="north", progress=at(10)).status == 200
    meters.await_watermark(at(10))
    assert meters.finals() == [(at(10), meter, 2 if meter == 0 else 1) for meter in range(5)]
    assert meters.aside() == [("future",)]


@pytest.mark.parametrize("feed", ["north", ""])
def test_a_request_of_nothing_but_wrong_clocks_closes_no_window(cluster: Cluster, feed: str) -> None:
    meters = Meters(cluster[0], STRICT)
    meters.send(*(reading(meter, 0) for meter in range(5)), feed=feed)
    time.sleep(1.1)  # Progress is the median of a second.
    meters.send(*(reading(9, 1e6 + second) for second in range(5)), feed=feed)
    with cluster[1].connect(options=f"-c millrace.feed={feed} -c millrace.on_error=aside") as connection:
        connection.execute(f"INSERT INTO {meters.table} SELECT n, '2090-01-01Z' FROM generate_series(1,9) n")
    meters.await_watermark(at(-5))
    assert meters.send(reading(0, 1), feed=feed).status == 200


def test_a_daily_view_shows_what_arrives_on_the_day_it_is_created(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    meters.create_view(meters.view, "TUMBLE({table}, ts, INTERVAL '1 day')")
    now = datetime.now(timezone.utc)
    meters.node.sql(f"INSERT INTO {meters.table} VALUES (1, '{now}', 7)")
    midnight = now.replace(hour=0, minute=0, second=0, microsecond=0)
    assert meters.node.sql(f"SELECT * FROM {meters.view}") == [
        (midnight, midnight + timedelta(days=1), 1, 7, "provisional")]


def test_a_tardy_record_revises_its_window_and_a_late_one_is_reported(shared_cluster: Cluster) -> None:
    def counted_late() -> int:
        return sum(node.metric('millrace_records_total{outcome="late"}') for node in shared_cluster.nodes)

    meters = Meters(shared_cluster[0], STRICT)
    meters.node.sql(f"ALTER TABLE {meters.table} SET (lateness = '30 seconds')")
    late_before = counted_late()
    with subscribe(meters.node, view=meters.view, since=at(0)) as messages:
        meters.send(reading(1, 1), *(reading(meter, 25) for meter in range(5)), feed="north")
        assert next_with(messages, status="provisional", window_end=at(10))["rows"][0]["kw"] == 1
        meters.send(reading(1, 5), feed="north")
        assert next_with(messages, status="provisional", window_end=at(10))["rows"][0]["kw"] == 2
        meters.send(feed="north", progress=at(10))
        assert next_with(messages, status="final")["rows"][0]["kw"] == 2

    with pytest.raises(psycopg.DataError, match="1 late"):
        meters.node.sql(f"INSERT INTO {meters.table} VALUES (1, '{at(6)}', 1)")
    assert counted_late() == late_before + 1 and meters.aside() == [("late",)]
    assert meters.finals() == [(at(10), 1, 2)]
    shared_cluster.run("verify", meters.view)
