"""A change reaches windows that retention takes before the destination has heard of it."""

import itertools

import pytest

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import at
from harness.published import Alarms, Destinations, copy_at

pytestmark = pytest.mark.slow
CHANGED = {(at(10), 2): 10, (at(60), 2): 10}


def join_sites(alarms: Alarms) -> None:
    sql = alarms.node.sql
    sql("""CREATE TABLE sites (id bigint, since timestamptz, is_live boolean, PRIMARY KEY (id, since))
           WITH (valid_from = 'since')""")
    sql(f"INSERT INTO sites VALUES (1, '{at(-600)}', true), (2, '{at(-600)}', true)")
    joined = "TUMBLE({table}, ts, '10 seconds') JOIN AS_OF(sites, ts) s ON s.id = meter WHERE is_live"
    sql(f"CREATE OR REPLACE MATERIALIZED VIEW {alarms.view} AS {alarms.select(joined)}")


def change_and_expire(cluster: Cluster, destinations: Destinations, change: str, hold: str) -> Alarms:
    """Takes meter 1 from a window that is past the retention, while the webhook is down."""
    alarms, sql, receiver = Alarms(cluster[0]), cluster[0].sql, destinations.receiver
    if change == "dimension":
        join_sites(alarms)
    alarms.create_view("keeper", "TUMBLE({table}, ts, '10 minutes')")
    alarms.publish(f"{destinations.webhook}, hold_retention = '{hold}', from = '{at(0)}'")
    alarms.close_window(-120, {2: 10})
    alarms.close_window(10, {1: 10, 2: 10})
    alarms.close_window(60, {2: 10})
    eventually(lambda: copy_at(receiver) == CHANGED | {(at(10), 1): 10})
    sql(f"ALTER TABLE {alarms.table} SET (retention = '30 minutes')")
    taken = len(receiver.posts)
    receiver.answer = lambda _: 503

    sql(f"""CALL erase('{alarms.table}', '{{"meter": 1}}')""" if change == "erasure"
        else f"INSERT INTO sites VALUES (1, '{at(0)}', false)")
    assert alarms.rows() == CHANGED | {(at(-120), 2): 10}
    sql("DROP MATERIALIZED VIEW keeper")
    # Once the oldest record has gone, retention has run as far as it may.
    eventually(lambda: not sql(f"SELECT 1 FROM {alarms.table} WHERE ts < '{at(0)}'"), 120)
    cluster.restart()   # So that the batch must be computed again.
    del receiver.posts[taken:]
    receiver.answer = lambda _: 200
    return alarms


@pytest.mark.parametrize("change", ["erasure", "dimension"])
def test_a_window_that_is_past_the_retention_stays_until_its_change_is_sent(
        cluster: Cluster, destinations: Destinations, change: str) -> None:
    alarms = change_and_expire(cluster, destinations, change, "2 hours")
    eventually(lambda: copy_at(destinations.receiver) == CHANGED)
    eventually(lambda: alarms.count() == 1)


@known_issue("sim-10: a change of a window past both the retention and the hold is skipped without a stop")
def test_a_publication_stops_if_it_cannot_send_such_a_change(cluster: Cluster,
                                                             destinations: Destinations) -> None:
    alarms = change_and_expire(cluster, destinations, "erasure", "0")
    state = eventually(lambda: {alarms.status("state")} & {"running", "stopped"})
    with where_it_shows():
        assert state == {"stopped"} or copy_at(destinations.receiver) == CHANGED


# A stall of the test lets the publication catch up.
@known_issue("sim-10c: constant changes of a dimension hold a published table's retention", repeats=False)
def test_retention_goes_on_amid_changes_of_a_dimension(cluster: Cluster, destinations: Destinations) -> None:
    alarms, sql = Alarms(cluster[0]), cluster[0].sql
    join_sites(alarms)
    alarms.publish(f"{destinations.webhook}, hold_retention = '2 hours', from = '{at(0)}'")
    alarms.close_window(10, {1: 10})
    alarms.close_window(60, {1: 10})
    eventually(lambda: len(copy_at(destinations.receiver)) == 2)
    sites = itertools.count(3)

    def change_and_count() -> int:
        sql(f"INSERT INTO sites VALUES ({next(sites)}, '{at(-600)}', true)")
        return alarms.count()

    sql(f"ALTER TABLE {alarms.table} SET (retention = '30 minutes')")
    with where_it_shows():
        eventually(lambda: change_and_count() < 2, 45)
