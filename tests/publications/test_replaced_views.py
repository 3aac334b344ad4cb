"""Receivers hold windows of a query that `CREATE OR REPLACE` has since changed."""

import random
from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.meters import at, next_with, reading, subscribe
from harness.programs import PREVIOUS
from harness.published import Alarms, Destinations, copy_at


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


@pytest.mark.parametrize("seconds", [5, 15, 30])
def test_a_change_exchanges_the_old_windows_for_new_ones(shared_cluster: Cluster, destinations: Destinations,
                                                         seconds: int) -> None:
    alarms = Alarms(shared_cluster[0])
    publish_through(alarms, destinations, 60)
    replace(alarms, seconds)
    alarms.close_window(90, {3: 10})
    erase(alarms, 1)
    destinations.await_rows(alarms.rows())
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


def test_old_windows_give_way_only_where_a_new_one_overlaps_them(shared_cluster: Cluster,
                                                                 destinations: Destinations) -> None:
    alarms = Alarms(shared_cluster[0])
    publish_through(alarms, destinations, 50)
    replace(alarms, 30)
    alarms.close_window(60, {})
    destinations.await_rows({(at(end), meter): kw for end, kw in [(10, 10), (20, 10), (30, 10), (60, 20)]
                             for meter in (1, 2, 3)})
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


def test_a_new_sender_takes_back_an_old_window_that_a_new_one_overlaps(cluster: Cluster,
                                                                       destinations: Destinations) -> None:
    alarms, receiver = Alarms(cluster[0]), destinations.receiver
    replace(alarms, 20)
    receiver.answer = lambda _: 503   # It takes the window, but the sender cannot tell.
    alarms.publish(destinations.webhook)
    alarms.save(reading(1, 25, 10), feed="f", progress=at(40))
    eventually(lambda: copy_at(receiver) == {(at(40), 1): 10})
    replace(alarms, 30)
    cluster.restart()
    receiver.answer = lambda _: 200
    eventually(lambda: copy_at(receiver) == {(at(30), 1): 10})


def check_that_filtered_rows_leave(alarms: Alarms, destinations: Destinations) -> None:
    publish_through(alarms, destinations, 20)
    replace(alarms, 10, "meter <> 1")
    for kw in 11, 12, 13:
        alarms.node.sql(f"UPDATE {alarms.table} SET kw = {kw} WHERE meter = 3 AND ts < '{at(10)}'")
        eventually(lambda: copy_at(destinations.receiver)[at(10), 3] == kw)
    erase(alarms, 1)
    destinations.await_rows(alarms.rows())


def test_an_erasure_takes_rows_that_a_new_filter_leaves_out(shared_cluster: Cluster,
                                                            destinations: Destinations) -> None:
    alarms = Alarms(shared_cluster[0])
    check_that_filtered_rows_leave(alarms, destinations)
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


@pytest.mark.parametrize("emit", ["final", "changes"])
def test_a_subscriber_that_was_away_is_told_which_period_to_exchange(shared_cluster: Cluster,
                                                                     emit: str) -> None:
    alarms = Alarms(shared_cluster[0])
    alarms.save(*(reading(1, second, 10) for second in range(5, 90, 10)), feed="f", progress=at(90))
    with subscribe(alarms.node, view=alarms.view, emit=emit, since=at(0)) as messages:
        cursor = next_with(messages, window_end=at(90))["cursor"]
    replace(alarms, 15)
    alarms.save(reading(2, 41, 10))
    with subscribe(shared_cluster[1], view=alarms.view, emit=emit, after=cursor) as messages:
        first = next(message for message in messages if message["type"] != "progress")
    assert (first["type"], first["window_start"], first["window_end"]) == ("changed", at(30), at(60))


def test_a_notice_that_is_followed_after_a_replacement_is_given_again(shared_cluster: Cluster) -> None:
    alarms = Alarms(shared_cluster[0])
    alarms.save(*(reading(1, second, 10) for second in range(5, 120, 10)), feed="f", progress=at(120))
    with subscribe(alarms.node, view=alarms.view, emit="final", since=at(0)) as messages:
        next_with(messages, window_end=at(120))
        replace(alarms, 15)
        alarms.save(reading(2, 41, 10))
        notice = next_with(messages, type="changed")
    replace(alarms, 20)   # Its period now gives windows that reach beyond it.
    with subscribe(alarms.node, view=alarms.view, emit="final", after=notice["cursor"]) as messages:
        again = next_with(messages, type="changed")
    assert again["window_start"] <= at(0) and again["window_end"] == at(120)


@pytest.mark.slow
def test_only_the_windows_must_stay_until_an_upgrade_is_final(make_cluster: Callable[..., Cluster],
                                                              destinations: Destinations) -> None:
    cluster = make_cluster()

    def run_all_as(program: Path) -> None:
        for node in cluster.nodes:
            node.program = program
        cluster.restart()

    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.form()
    alarms = Alarms(cluster[0])
    run_all_as(PROGRAM)
    with pytest.raises(psycopg.Error, match="finalize the upgrade first"):
        replace(alarms, 30)
    check_that_filtered_rows_leave(alarms, destinations)

    run_all_as(PREVIOUS)
    alarms.close_window(30, {2: 10})
    destinations.await_rows(alarms.rows())
    run_all_as(PROGRAM)
    cluster.run("upgrade", "--finalize")
    replace(alarms, 30)
    erase(alarms, 2)
    destinations.await_rows(alarms.rows())


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_destinations_end_with_the_view(cluster: Cluster, destinations: Destinations, seed: int) -> None:
    draw, alarms, end = random.Random(seed), Alarms(cluster[0]), 60
    publish_through(alarms, destinations, end)
    for _ in range(4):
        destinations.receiver.answer = draw.choice([lambda _: 200, lambda _: 503])
        replace(alarms, draw.choice([5, 10, 15, 20, 30]), f"meter <> {draw.randrange(4)}")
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
