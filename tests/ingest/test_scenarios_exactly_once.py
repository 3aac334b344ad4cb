"""Counting each record once: cases that users of other stream systems have reported."""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

from harness.cluster import Cluster, eventually
from harness.meters import StrictMeters, at, ndjson, reading


def test_a_batch_whose_reply_was_lost_in_a_failover_counts_once(cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0])
    records = [reading(meter, second) for meter in range(20) for second in range(10)]
    with closing(HTTPConnection(cluster[0].http_address)) as unread:
        unread.request("POST", meters.path(feed="north"), ndjson(records))
        eventually(lambda: len(meters.node.sql(f"SELECT * FROM {meters.view}")) == 20)
        cluster[0].kill()
    meters.node = cluster[1]
    eventually(lambda: meters.send(*records, feed="north", progress=at(10)).status == 200)
    assert meters.count() == 200
    meters.await_watermark(at(10))
    assert meters.finals() == [(at(10), meter, 10) for meter in range(20)]


def test_of_a_half_repeated_batch_exactly_the_new_records_count(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    records = [reading(meter, second) for second in range(10) for meter in range(20)]
    meters.send(*records[:100], feed="north", progress=at(0))
    random.Random(1).shuffle(records)
    reply = meters.send(*records, feed="north", progress=at(10)).json()
    assert (reply["saved"], reply["duplicate"]) == (100, 100)
    meters.await_watermark(at(10))
    assert meters.finals() == [(at(10), meter, 10) for meter in range(20)]


def test_restarts_multiply_no_row_of_a_view(cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0])
    meters.send(*(reading(meter, second) for meter in (1, 2) for second in (0, 5, 10)),
                feed="north", progress=at(10))
    query = f"SELECT meter, kw, window_status FROM {meters.view} ORDER BY window_end, meter"
    rows = [(1, 2, "final"), (2, 2, "final"), (1, 1, "provisional"), (2, 1, "provisional")]
    for node in cluster.nodes:
        cluster.restart()
        assert node.sql(query) == rows


def test_an_open_window_remembers_its_records_across_a_crash(cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0])
    assert meters.send(*(reading(1, second) for second in range(5)), feed="north").status == 200
    cluster.restart()
    assert meters.send(reading(1, 5), reading(1, 6), feed="north", progress=at(10)).status == 200
    meters.await_watermark(at(10))
    assert meters.finals() == [(at(10), 1, 7)]


def test_views_made_before_during_and_after_ingest_agree(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], view=False)
    window = "HOP({table}, ts, INTERVAL '5 seconds', INTERVAL '20 seconds')"

    def ingest() -> None:
        for second in range(60):
            records = (reading(meter, second, meter * second) for meter in range(50))
            assert meters.send(*records, feed="north").status == 200

    meters.create_view("made_before", window)
    with ThreadPoolExecutor() as pool:
        ingesting = pool.submit(ingest)
        eventually(lambda: meters.count() >= 1000)
        meters.create_view("made_during", window)
        ingesting.result()
    meters.send(feed="north", progress=at(100))
    meters.await_watermark(at(100))
    meters.create_view("made_after", window)

    expected = meters.node.sql(f"SELECT *, 'final' FROM ({meters.select(window)}) AS windows ORDER BY 1, 3")
    assert len(expected) == 15 * 50
    for view in "made_before", "made_during", "made_after":
        assert meters.node.sql(f"SELECT * FROM {view} ORDER BY 1, 3") == expected
