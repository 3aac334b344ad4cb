"""A change moves a record between groups of different shards. A final must count it once."""

import time
from collections.abc import Callable, Iterator
from contextlib import suppress

import psycopg

from harness.cluster import Cluster
from harness.meters import Meters, at, next_with, reading, subscribe

METERS = 20


def count_by_note(meters: Meters) -> None:
    meters.node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} AS
                        SELECT window_start, note, count(*) AS n
                        FROM TUMBLE({meters.table}, ts, '10 seconds') GROUP BY 1, 2""")


def readings(seconds: int) -> list[dict[str, object]]:
    return [reading(meter, seconds, note=str(meter)) for meter in range(METERS)]


def move(meters: Meters, meter: int, seconds: int, note: int) -> None:
    with suppress(psycopg.errors.StatementCompletionUnknown):  # The totals are the same either way.
        meters.node.sql(f"UPDATE {meters.table} SET note = '{note}' "
                        f"WHERE meter = {meter} AND ts = '{at(seconds)}'")


def totals_of_finals(cluster: Cluster) -> Iterator[int]:
    meters = Meters(cluster[0], view=False, partitions=6)
    count_by_note(meters)
    cluster.await_health()
    names = {name for name, in cluster[0].sql("SELECT merger FROM millrace.shards")}
    mergers = [node for node in cluster.nodes if node.address in names]
    meters.node = next(node for node in cluster.nodes if node not in mergers)
    with subscribe(meters.node, view=meters.view, emit="final", since=at(0)) as messages:
        for number, merger in enumerate(mergers * 5):
            start = 10 * number
            meters.save(*readings(start), feed="f", progress=at(start))
            merger.pause()
            meters.save(feed="f", progress=at(start + 10))
            time.sleep(0.4)  # The other merger has pulled the window's panes by then.
            move(meters, number, start, number + 1)
            merger.resume()
            rows = next_with(messages, type="window", window_end=at(start + 10))["rows"]
            yield sum(row["n"] for row in rows)


def test_a_final_of_two_shards_counts_a_moving_record_once(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    assert set(totals_of_finals(cluster)) == {METERS}
