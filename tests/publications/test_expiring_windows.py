"""A change reaches windows that retention takes before the destination has heard of it."""

import itertools
from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import unfinalized, upgrade
from harness.meters import START, at, reading, retention_from
from harness.published import Alarms, Destinations, copy_at
from harness.receiver import Post, Receiver

pytestmark = pytest.mark.slow
CHANGED = {(at(10), 2): 10, (at(3500), 2): 10}


def join_sites(alarms: Alarms) -> None:
    sql = alarms.node.sql
    sql("""CREATE TABLE sites (id bigint, since timestamptz, is_live boolean, PRIMARY KEY (id, since))
           WITH (valid_from = 'since')""")
    sql(f"INSERT INTO sites VALUES (1, '{at(-600)}', true), (2, '{at(-600)}', true)")
    joined = "TUMBLE({table}, ts, '10 seconds') JOIN AS_OF(sites, ts) s ON s.id = meter WHERE is_live"
    sql(f"CREATE OR REPLACE MATERIALIZED VIEW {alarms.view} AS {alarms.select(joined)}")


def change_while_down(cluster: Cluster, destinations: Destinations, change: str, hold: str,
                      last_end: int = 3500) -> Alarms:
    """Takes meter 1 from a window that is past the retention, while the webhook is down."""
    alarms, sql, receiver = Alarms(cluster[0]), cluster[0].sql, destinations.receiver
    if change == "dimension":
        join_sites(alarms)
    alarms.create_view("keeper", "TUMBLE({table}, ts, '1 day')")
    alarms.publish(f"{destinations.webhook}, hold_retention = '{hold}', from = '{at(0)}'")
    alarms.close_window(-120, {2: 10})
    alarms.close_window(10, {1: 10, 2: 10})
    alarms.close_window(last_end, {2: 10})
    eventually(lambda: copy_at(receiver) == {(at(10), 1): 10, (at(10), 2): 10, (at(last_end), 2): 10})
    sql(f"ALTER TABLE {alarms.table} SET ({retention_from(1800)})")

    def refuse(post: Post) -> int:
        receiver.posts.remove(post)
        return 503

    receiver.answer = refuse

    sql(f"""CALL erase('{alarms.table}', '{{"meter": 1}}')""" if change == "erasure"
        else f"INSERT INTO sites VALUES (1, '{at(0)}', false)")
    assert alarms.rows().keys() == {(at(end), 2) for end in (-120, 10, last_end)}
    sql("DROP MATERIALIZED VIEW keeper")
    return alarms


def bring_back(cluster: Cluster, receiver: Receiver) -> None:
    cluster.restart()   # So that the batch must be computed again.
    receiver.answer = lambda _: 200


def change_and_expire(cluster: Cluster, destinations: Destinations, change: str, hold: str) -> Alarms:
    alarms = change_while_down(cluster, destinations, change, hold)
    eventually(lambda: alarms.count() == 1, 120)
    assert alarms.rows() == {(at(3500), 2): 10}
    if hold == "0":   # The change has now waited for more than the hold, by the times of the records.
        alarms.node.sql(f"ALTER TABLE {alarms.table} SET ({retention_from(3000)})")
        eventually(lambda: "behind" not in held_by(alarms) and "recent" not in held_by(alarms), 120)
    bring_back(cluster, destinations.receiver)
    return alarms


def held_by(alarms: Alarms) -> str:
    query = f"SELECT retention_held_by FROM millrace.tables WHERE table_name = '{alarms.table}'"
    return str(alarms.node.sql(query)[0][0])


@pytest.mark.parametrize("change", ["erasure", "dimension"])
def test_a_window_that_is_past_the_retention_stays_until_its_change_is_sent(
        cluster: Cluster, destinations: Destinations, change: str) -> None:
    alarms = change_and_expire(cluster, destinations, change, "2 hours")
    eventually(lambda: copy_at(destinations.receiver) == CHANGED)
    eventually(lambda: "behind" not in held_by(alarms))
    assert alarms.status("state") == "running"


def test_such_a_change_is_not_skipped_while_retention_waits_for_the_watermark(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = change_while_down(cluster, destinations, "erasure", "0", last_end=60)
    eventually(lambda: alarms.count() == 1, 120)
    bring_back(cluster, destinations.receiver)
    eventually(lambda: (at(10), 1) not in copy_at(destinations.receiver))


def test_before_finalizing_such_a_window_stays_in_reads_too(make_cluster: Callable[..., Cluster],
                                                            destinations: Destinations) -> None:
    cluster, receiver = unfinalized(make_cluster()), destinations.receiver
    alarms = change_while_down(cluster, destinations, "erasure", "2 hours")
    eventually(lambda: not alarms.node.sql(f"SELECT 1 FROM {alarms.table} WHERE ts < '{at(-10)}'"), 120)
    assert alarms.rows() == CHANGED and "behind" in held_by(alarms)

    cluster.run("upgrade", "--finalize", "--yes")
    eventually(lambda: alarms.count() == 1, 120)
    bring_back(cluster, receiver)
    eventually(lambda: copy_at(receiver) == CHANGED)


def test_a_publication_stops_if_it_cannot_send_such_a_change(cluster: Cluster,
                                                             destinations: Destinations) -> None:
    alarms = change_and_expire(cluster, destinations, "erasure", "0")
    eventually(lambda: alarms.status("state = 'stopped' AND error LIKE 'retention has removed%'"))


def test_before_finalizing_its_hold_does_not_run_out(make_cluster: Callable[..., Cluster],
                                                     destinations: Destinations) -> None:
    cluster = unfinalized(make_cluster())
    alarms = change_while_down(cluster, destinations, "erasure", "0")
    holder = f"SELECT retention_held_by FROM millrace.tables WHERE table_name = '{alarms.table}'"
    # The window before the erased one goes, and the other stays for longer than any hold of 0.
    eventually(lambda: (at(-120), 2) not in alarms.rows(), 120)
    with pytest.raises(AssertionError, match="still False"):
        eventually(lambda: (at(10), 2) not in alarms.rows(), 30)
    assert "publication" in alarms.node.sql(holder)[0][0]
    bring_back(cluster, destinations.receiver)
    eventually(lambda: (at(10), 1) not in copy_at(destinations.receiver))
    eventually(lambda: (at(10), 2) not in alarms.rows(), 120)


@pytest.mark.parametrize("hold", ["0", "2 hours"])
def test_retention_and_a_publication_both_go_on_amid_changes_of_a_dimension(
        cluster: Cluster, destinations: Destinations, hold: str) -> None:
    alarms, sql, receiver = Alarms(cluster[0]), cluster[0].sql, destinations.receiver
    join_sites(alarms)
    alarms.publish(f"{destinations.webhook}, hold_retention = '{hold}', from = '{at(0)}'")
    alarms.close_window(10, {1: 10})
    alarms.close_window(60, {1: 10})
    alarms.close_window(3000, {1: 10})
    eventually(lambda: len(copy_at(receiver)) == 3)
    sites = itertools.count(3)

    def change_and_count() -> int:
        sql(f"INSERT INTO sites VALUES ({next(sites)}, '{at(-600)}', true)")
        return alarms.count()

    sql(f"ALTER TABLE {alarms.table} SET ({retention_from(1800)})")
    eventually(lambda: change_and_count() == 1, 120)
    sql(f"INSERT INTO sites VALUES (1, '{at(2000)}', false)")
    eventually(lambda: change_and_count() and (at(3000), 1) not in copy_at(receiver))
    assert alarms.status("state") == "running"


def test_a_longer_retention_does_not_reopen_a_published_window_that_was_cut(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms, sql, receiver = Alarms(cluster[0]), cluster[0].sql, destinations.receiver
    alarms.create_view("tens", f"TUMBLE({{table}}, ts, '10 minutes', INTERVAL '{START.minute % 10} minutes')")
    sql(f"CREATE PUBLICATION p FOR TABLE tens WITH ({destinations.webhook}, from = '-infinity')")
    alarms.save(reading(1, 5, 10), reading(1, 500, 10), reading(1, 700, 10), feed="f", progress=at(1200))
    eventually(lambda: copy_at(receiver) == {(at(600), 1): 20, (at(1200), 1): 10})
    sql(f"ALTER TABLE {alarms.table} SET ({retention_from(610)})")
    eventually(lambda: alarms.count() < 3, 120)
    sql(f"ALTER TABLE {alarms.table} SET (retention = '30 days')")

    reply = alarms.send(reading(2, 550, 10), reading(2, 650, 10)).json()
    assert (reply["saved"], reply["aside"]) == (1, [{"row": 1, "reason": "expired"}])
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        sql(f"DELETE FROM {alarms.table} WHERE ts < '{at(600)}'")
    eventually(lambda: copy_at(receiver) == {(at(600), 1): 20, (at(1200), 1): 10, (at(1200), 2): 10})


def outlive_records(cluster: Cluster, destinations: Destinations, hold: str,
                    is_stacked: bool = False) -> Alarms:
    """Publishes a roll-up, or a view on it, whose first window has lost its records."""
    alarms, sql = Alarms(cluster[0]), cluster[0].sql
    sql(f"ALTER MATERIALIZED VIEW {alarms.view} SET (retention = '1 day')")
    options = f"{destinations.webhook}, hold_retention = '{hold}', from = '{at(0)}'"
    if is_stacked:
        sql(f"""CREATE MATERIALIZED VIEW stacked AS SELECT window_end, meter, sum(kw)::bigint AS kw
                FROM TUMBLE({alarms.view}, window_start, '10 seconds') GROUP BY 1, 2""")
    view = "stacked" if is_stacked else alarms.view
    sql(f"CREATE PUBLICATION {alarms.table} FOR TABLE {view} WITH ({options})")
    alarms.close_window(10, {1: 10, 2: 10})
    alarms.close_window(60, {2: 1})   # No alarm, but it takes the cutoff past the whole first window.
    alarms.close_window(3500, {2: 10})
    eventually(lambda: alarms.status(f"sent_through = '{at(3500)}'"))
    sql(f"ALTER TABLE {alarms.table} SET ({retention_from(2400)})")
    eventually(lambda: alarms.count() == 1, 120)
    return alarms


def erase_while_disabled(alarms: Alarms) -> None:
    """Takes meter 1 from that window, which then passes the roll-up's retention."""
    alarms.alter("enabled = false")
    eventually(lambda: alarms.status("state") == "disabled")
    alarms.node.sql(f"""CALL erase('{alarms.table}', '{{"meter": 1}}')""")
    assert alarms.rows() == CHANGED
    alarms.node.sql(f"ALTER MATERIALIZED VIEW {alarms.view} SET ({retention_from(1800)})")


@pytest.mark.parametrize("is_stacked", [False, True])
def test_a_saved_window_stays_until_its_erasure_is_sent(cluster: Cluster, destinations: Destinations,
                                                        is_stacked: bool) -> None:
    alarms = outlive_records(cluster, destinations, "2 hours", is_stacked)
    erase_while_disabled(alarms)
    holder = f"SELECT retention_held_by FROM millrace.tables WHERE saved_windows_of = '{alarms.view}'"
    behind = f"publication {alarms.table}, which is behind"
    eventually(lambda: alarms.node.sql(holder)[0][0] == behind or len(alarms.rows()) == 1, 120)
    cluster.restart()
    alarms.alter("enabled = true")
    eventually(lambda: copy_at(destinations.receiver) == CHANGED)
    eventually(lambda: len(alarms.rows()) == 1, 120)
    assert alarms.status("state") == "running"


def test_before_finalizing_a_published_saved_window_stays(make_cluster: Callable[..., Cluster],
                                                          destinations: Destinations) -> None:
    cluster = unfinalized(make_cluster())
    alarms = outlive_records(cluster, destinations, "2 hours")
    erase_while_disabled(alarms)
    holder = f"SELECT retention_held_by FROM millrace.tables WHERE saved_windows_of = '{alarms.view}'"
    eventually(lambda: "finalized" in (alarms.node.sql(holder)[0][0] or "") or len(alarms.rows()) == 1, 120)
    cluster.restart()
    alarms.alter("enabled = true")
    eventually(lambda: copy_at(destinations.receiver) == CHANGED)
    upgrade(cluster)
    eventually(lambda: len(alarms.rows()) == 1, 120)


def test_and_it_stays_afterwards_until_an_erasure_from_before_is_sent(make_cluster: Callable[..., Cluster],
                                                                      destinations: Destinations) -> None:
    cluster = unfinalized(make_cluster())
    alarms = outlive_records(cluster, destinations, "2 hours")
    erase_while_disabled(alarms)
    upgrade(cluster)
    holder = f"SELECT retention_held_by FROM millrace.tables WHERE saved_windows_of = '{alarms.view}'"
    eventually(lambda: "is behind" in (alarms.node.sql(holder)[0][0] or "") or len(alarms.rows()) == 1, 120)
    alarms.alter("enabled = true")
    eventually(lambda: copy_at(destinations.receiver) == CHANGED)
    eventually(lambda: len(alarms.rows()) == 1, 120)


def test_saved_windows_expire_and_a_publication_goes_on_amid_erasures(cluster: Cluster,
                                                                      destinations: Destinations) -> None:
    alarms = outlive_records(cluster, destinations, "2 hours")
    meters = itertools.count(3)

    def erase_and_count() -> int:
        alarms.node.sql(f"""CALL erase('{alarms.table}', '{{"meter": {next(meters)}}}')""")
        return len(alarms.rows())

    alarms.node.sql(f"ALTER MATERIALIZED VIEW {alarms.view} SET ({retention_from(1800)})")
    eventually(lambda: erase_and_count() == 1, 120)
    alarms.save(reading(1, 3495, 10))
    eventually(lambda: (at(3500), 1) in copy_at(destinations.receiver))
    assert alarms.status("state") == "running"


def test_a_publication_stops_if_a_saved_window_outlives_its_hold_with_an_erasure_unsent(
        cluster: Cluster, destinations: Destinations) -> None:
    alarms = outlive_records(cluster, destinations, "0")
    erase_while_disabled(alarms)
    eventually(lambda: len(alarms.rows()) == 1, 240)
    alarms.alter("enabled = true")
    eventually(lambda: alarms.status("state = 'stopped' AND error LIKE 'retention has removed%'"))

    alarms.alter(f"from = '{at(3000)}'")
    alarms.save(reading(3, 3495, 10))
    eventually(lambda: (at(3500), 3) in copy_at(destinations.receiver))
    eventually(lambda: alarms.status("state") == "running")
