"""Receivers hold windows of a query that `CREATE OR REPLACE` has since changed."""

import random
from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.meters import at, next_with, subscribe
from harness.programs import PREVIOUS
from harness.published import Alarms, Destinations, copy_at, copy_of


def replace(alarms: Alarms, seconds: int, where: str = "true") -> None:
    query = alarms.select(f"TUMBLE({{table}}, ts, '{seconds} seconds') WHERE {where}")
    alarms.node.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {alarms.view} AS {query}")


def erase(alarms: Alarms, meter: int) -> None:
    alarms.node.sql(f"""CALL erase('{alarms.table}', '{{"meter": {meter}}}')""")


def publish_through(alarms: Alarms, destinations: Destinations, last_end: int) -> None:
    destinations.publish(alarms)
    for end in range(10, last_end + 1, 10):
        alarms.close_window(end, {1: 10, 2: 10, 3: 10})
    destinations.await_rows(alarms.rows())


def test_an_erasure_takes_rows_that_a_new_filter_leaves_out(shared_cluster: Cluster,
                                                            destinations: Destinations) -> None:
    alarms = Alarms(shared_cluster[0])
    publish_through(alarms, destinations, 20)
    replace(alarms, 10, "meter <> 1")
    for kw in 11, 12, 13:
        alarms.node.sql(f"UPDATE {alarms.table} SET kw = {kw} WHERE meter = 3 AND ts < '{at(10)}'")
        eventually(lambda: copy_at(destinations.receiver)[at(10), 3] == kw)
    erase(alarms, 1)
    destinations.await_rows(alarms.rows())
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


@pytest.mark.parametrize("windows", [
    "TUMBLE({table}, ts, '30 seconds')", "HOP({table}, ts, '5 seconds', '10 seconds')",
    "TUMBLE({table}, ts, '10 seconds', closed => 'right')"])
def test_a_replacement_must_keep_the_windows(shared_cluster: Cluster, windows: str) -> None:
    alarms = Alarms(shared_cluster[0])
    with pytest.raises(psycopg.errors.InvalidTableDefinition, match="create another view"):
        alarms.node.sql(f"CREATE OR REPLACE MATERIALIZED VIEW {alarms.view} AS {alarms.select(windows)}")
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


@pytest.mark.slow
def test_whoever_has_windows_with_the_edges_of_an_older_release_is_stopped(
        make_cluster: Callable[..., Cluster], destinations: Destinations) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.form()
    alarms = Alarms(cluster[0])

    def cursor_at(end: int, since: int) -> str:
        with subscribe(alarms.node, view=alarms.view, emit="final", since=at(since)) as messages:
            return str(next_with(messages, window_end=at(end))["cursor"])

    def stopped() -> set[str]:
        query = "SELECT connector FROM millrace.publications WHERE state = 'stopped'"
        return {connector for connector, in alarms.node.sql(query)}

    def topic_has_the_view() -> bool:
        """By whole keys, since an old and a new window can have the same end."""
        latest = {message.key: message for message in list(destinations.broker.delivered)}
        rows = [message for message in latest.values() if message.value]
        return len(rows) == len(shown := alarms.rows()) and copy_of(rows) == shown

    publish_through(alarms, destinations, 60)
    of_old_windows = cursor_at(60, since=0)
    replace(alarms, 30)
    alarms.close_window(90, {1: 10})
    of_new_windows = cursor_at(90, since=0)
    sent = "SELECT count(*) FROM millrace.publications WHERE sent_through = %s"
    eventually(lambda: alarms.node.sql(sent % f"'{at(90)}'") == [(2,)])
    for node in cluster.nodes:
        node.program = PROGRAM
    cluster.restart()

    alarms.close_window(120, {1: 10})
    with subscribe(alarms.node, view=alarms.view, emit="final", after=of_new_windows) as messages:
        next_with(messages, window_end=at(120))
    with (pytest.raises(AssertionError, match='"code":"72000"'),
          subscribe(alarms.node, view=alarms.view, after=of_old_windows)):
        pass
    eventually(lambda: "webhook" in stopped())
    # For Kafka, 0.5.1 saves the cursor only once a second. All windows after that are sent anew.
    eventually(lambda: "kafka" in stopped() or topic_has_the_view())
    for name, in alarms.node.sql("SELECT publication FROM millrace.publications"):
        alarms.node.sql(f"ALTER PUBLICATION {name} SET (from = '{at(60)}')")
    eventually(lambda: (at(120), 1) in copy_at(destinations.receiver).keys() & destinations.in_topic().keys())


@pytest.mark.slow
def test_one_that_has_exchanged_all_its_old_windows_goes_on(make_cluster: Callable[..., Cluster],
                                                            destinations: Destinations) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.form()
    alarms = Alarms(cluster[0])

    def close_window(end: int) -> None:
        alarms.close_window(end, {1: 10})
        eventually(lambda: (at(end), 1) in (copy := copy_at(destinations.receiver)) and copy == alarms.rows())

    alarms.publish(destinations.webhook)
    for end in 10, 20, 30:
        close_window(end)
    replace(alarms, 30)
    alarms.node.sql(f"UPDATE {alarms.table} SET kw = 11")
    close_window(60)
    close_window(90)   # The cursor is saved before each batch.
    for node in cluster.nodes:
        node.program = PROGRAM
    cluster.restart()
    close_window(120)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_destinations_end_with_the_view(cluster: Cluster, destinations: Destinations, seed: int) -> None:
    draw, alarms, end = random.Random(seed), Alarms(cluster[0]), 60
    publish_through(alarms, destinations, end)
    for _ in range(4):
        destinations.receiver.answer = draw.choice([lambda _: 200, lambda _: 503])
        replace(alarms, 10, f"meter <> {draw.randrange(4)}")
        end += draw.choice([10, 20, 30])
        alarms.close_window(end, {meter: draw.randrange(20) for meter in (1, 2, 3)})
        if draw.randrange(2):
            draw.choice(cluster.nodes[1:]).restart()
            cluster.await_health()
        for step in 7, -7:
            alarms.node.sql(f"UPDATE {alarms.table} SET kw = kw + {step}")
        alarms.node.sql(f"DELETE FROM {alarms.table} WHERE ts = '{at(draw.randrange(5, end, 10))}'")
        destinations.receiver.answer = lambda _: 200
        destinations.await_rows(alarms.rows())
