"""Destinations lose the rows that an erasure or an accepted loss has taken, and so do senders."""

import itertools
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from datetime import datetime, timezone
from pathlib import Path

import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, meter, record
from harness.meters import START, at
from harness.published import Alarms, Destinations, copy_at, messages_in
from harness.receiver import Receiver


@pytest.mark.slow
@pytest.mark.parametrize("is_stacked", [False, True])
def test_erased_rows_of_a_rollup_leave_though_their_records_have_expired(
        shared_cluster: Cluster, destinations: Destinations, is_stacked: bool) -> None:
    alarms = Alarms(shared_cluster[0])
    sql, table = alarms.node.sql, alarms.table
    alarms.view = f"{table}_saved"
    sql(f"CREATE MATERIALIZED VIEW {alarms.view} WITH (retention = '1 year') AS "
        + alarms.select("TUMBLE({table}, ts, '10 seconds')"))
    if is_stacked:
        alarms.view = f"{table}_peaks"
        sql(f"""CREATE MATERIALIZED VIEW {alarms.view} AS SELECT window_end, meter, max(kw) AS kw
                FROM TUMBLE({table}_saved, window_start, '20 seconds') GROUP BY 1, 2""")
    destinations.publish(alarms)
    alarms.close_window(20, {1: 10, 2: 10, 3: 10})
    alarms.close_window(40, {1: 10})
    alarms.close_window(60, {2: 10})
    destinations.await_rows({(at(end), n): 10 for end, n in [(20, 1), (20, 2), (20, 3), (40, 1), (60, 2)]})
    sql(f"ALTER TABLE {table} SET (retention = '2 seconds')")
    eventually(lambda: sql(f"CALL seal('{table}', now())") or alarms.count() == 0, 120)

    sql(f"""CALL erase('{table}', '{{"meter": 1}}')""")
    destinations.await_rows({(at(20), 2): 10, (at(20), 3): 10, (at(60), 2): 10})

    # Senders that start after a VACUUM cannot know the key.
    for name in table, alarms.view:
        sql(f"ALTER PUBLICATION {name} SET (enabled = false)")
    sql(f"""CALL erase('{table}', '{{"meter": 2}}')""")
    sql(f"VACUUM {table}")
    for name in table, alarms.view:
        sql(f"ALTER PUBLICATION {name} SET (enabled = true)")
    destinations.await_rows({(at(20), 3): 10})
    sql(f"DROP TABLE {table} CASCADE")


def spilled(cluster: Cluster) -> bytes:
    """The contents of the files that have no name."""
    contents = b""
    for node in cluster.nodes:
        assert node.process
        for descriptor in Path(f"/proc/{node.process.pid}/fd").iterdir():
            with suppress(OSError):
                if descriptor.readlink().parent.name == "spill":
                    contents += descriptor.read_bytes()
    return contents


def test_a_sender_spills_no_readable_key(make_cluster: Callable[..., Cluster],
                                         destinations: Destinations) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    customers = Customers(cluster[0])
    customers.view("each", "count(*)", "meter")
    customers.sql(f"CREATE PUBLICATION p FOR TABLE $t_each WITH ({destinations.kafka})")
    customers.send(record(number, 0) for number in range(30_000))
    elections = cluster.elections()
    customers.seal(120)
    eventually(lambda: len(destinations.broker.delivered) == 30_000)
    contents = spilled(cluster)
    assert contents or cluster.elections() > elections
    # A key's first bytes are stored only if they differ from the last key's.
    assert not any(meter(number)[4:].encode() in contents for number in range(100))

    counts, senders = itertools.count(100, 100), "SELECT node FROM millrace.publications"

    def forgets() -> bool:
        """A sender that an election starts after the VACUUM has nothing to forget, and may spill anew."""
        count, elections = next(counts), cluster.elections()
        sender = eventually(lambda: customers.sql(f"{senders} WHERE node IS NOT NULL"))
        customers.erase(*range(count))
        customers.sql("VACUUM $t")
        eventually(lambda: len(destinations.broker.delivered) == 30_000 + count)
        eventually(lambda: not spilled(cluster) or cluster.elections() > elections
                   or customers.sql(senders) != sender)
        return not spilled(cluster)

    for _ in range(2):
        eventually(forgets)


def test_vacuum_ends_the_retries_of_a_batch_with_erased_rows(shared_cluster: Cluster,
                                                             destinations: Destinations) -> None:
    alarms, posts = Alarms(shared_cluster[0]), destinations.receiver.posts
    destinations.receiver.answer = lambda _: 503
    alarms.publish(destinations.webhook)
    alarms.close_window(10, {1: 10, 2: 10})
    assert b'"meter":1' in eventually(lambda: posts)[0].body
    alarms.node.sql(f"""CALL erase('{alarms.table}', '{{"meter": 1}}')""")
    alarms.node.sql(f"VACUUM {alarms.table}")
    eventually(lambda: b'"meter":1' not in posts[-1].body and b'"meter":2' in posts[-1].body)
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


@pytest.mark.slow
def test_windows_are_taken_back_when_a_loss_takes_the_cursor_too(cluster: Cluster,
                                                                 destinations: Destinations) -> None:
    alarms = Alarms(cluster[0])
    destinations.publish(alarms)
    alarms.close_window(20, {1: 10})
    destinations.await_rows({(at(20), 1): 10})
    cluster.restart()   # So that the survivor surely has all that.
    cluster[2].kill()
    alarms.close_window(30, {1: 10})
    alarms.close_window(10, {1: 10})
    destinations.await_rows({(at(end), 1): 10 for end in (10, 20, 30)})

    for node in cluster.nodes[:2]:
        node.wipe()
    cluster[2].start()
    cluster.recover()
    for node in cluster.nodes[:2]:
        node.start()
    cluster.await_health()
    alarms.close_window(40, {1: 10})
    destinations.await_rows({(at(20), 1): 10, (at(40), 1): 10})


@pytest.mark.slow
def test_an_erasure_sends_no_change_of_a_sliding_total_that_retention_has_cut_into(
        shared_cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(shared_cluster[0])
    sql, table = alarms.node.sql, alarms.table
    alarms.view = f"{table}_totals"
    sql(f"""CREATE MATERIALIZED VIEW {alarms.view} WITH (retention = '1 year') AS
            SELECT window_end, meter / 10 AS meter, sum(kw) AS kw
            FROM HOP({table}, ts, '10 seconds', '5 minutes') GROUP BY 1, 2""")
    destinations.publish(alarms)
    for end in 10, 400, 600, 900:
        alarms.close_window(end, {1: 1, 2: 100})
        destinations.await_rows(alarms.rows())
        sql(f"UPDATE {table} SET kw = kw + 1 WHERE meter = 1")   # So the mergers keep the old panes.
        destinations.await_rows(alarms.rows())
    age = datetime.now(timezone.utc) - START
    sql(f"ALTER TABLE {table} SET (retention = '{age.total_seconds() - 700:.0f} seconds')")
    eventually(lambda: sql(f"SELECT count(*) FROM {table}") == [(4,)], 120)
    sql(f"""CALL erase('{table}', '{{"meter": 2}}')""")
    alarms.close_window(910, {1: 1})
    destinations.await_rows(alarms.rows())


def test_a_publication_that_is_behind_sends_no_erased_row_after_a_vacuum(shared_cluster: Cluster) -> None:
    alarms = Alarms(shared_cluster[0])
    may_answer = threading.Event()
    with closing(Receiver(lambda _: may_answer.wait(120) and 200)) as receiver:
        try:
            alarms.publish(f"connector = webhook, url = '{receiver.url}'")
            alarms.close_window(10, {2: 10})
            eventually(lambda: receiver.posts)
            alarms.close_window(20, {1: 10, 2: 10})
            eventually(lambda: (at(20), 1) in alarms.rows())
            alarms.node.sql(f"""CALL erase('{alarms.table}', '{{"meter": 1}}')""")
            alarms.node.sql(f"VACUUM {alarms.table}")
        finally:
            may_answer.set()
        alarms.close_window(30, {2: 10})
        eventually(lambda: copy_at(receiver) == {(at(end), 2): 10 for end in (10, 20, 30)})
        rows = [row for message in messages_in(receiver.posts) for row in message.get("rows", [])]
        assert {row["meter"] for row in rows} == {2}
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")
