"""Roll-ups stay right while retention takes their records."""

import itertools
import re
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.erasure import KEPT, Customers, previous_release, record, release_0_5_0, upgrade
from harness.meters import Meters, StrictMeters, at, reading, subscribe
from harness.shims import form_with_shims, set_shims

pytestmark = pytest.mark.slow   # Subscribers get 20 s before a table's first records expire.

HOUR, DAY = timedelta(hours=1), timedelta(days=1)
EPOCH = datetime.fromtimestamp(0, timezone.utc)
# The start of a window of ten days, over a month ago.
FIRST = EPOCH + ((datetime.now(timezone.utc) - EPOCH) // (10 * DAY) - 4) * 10 * DAY


class Readings(Meters):
    def __init__(self, node: Node, partitions: int = 2) -> None:
        super().__init__(node, ", allowed_lateness = 'forever'", view=False, partitions=partitions)

    def add_view(self, name: str, source: str, size: str, retention: str = "", where: str = "true") -> None:
        source = f"{self.table}_{source}, window_start" if source else f"{self.table}, ts"
        options = retention and f"WITH (retention = '{retention}')"
        self.node.sql(f"""CREATE MATERIALIZED VIEW {self.table}_{name} {options} AS
                          SELECT window_start, sum(kw) AS kw FROM TUMBLE({source}, '{size}')
                          WHERE {where} GROUP BY 1""")

    def load(self, hours: range, meter: int = 0, **parameters: str) -> int:
        """Returns how many were saved."""
        times = (FIRST + hour * HOUR for hour in hours)
        records = [{"meter": meter, "ts": time.isoformat(), "kw": 1} for time in times]
        before = self.count()
        eventually(lambda: self.send(*records, on_error="aside", **parameters).status in (200, 207))
        return self.count() - before

    def keep(self, retention: str) -> None:
        self.node.sql(f"CALL seal('{self.table}', now())")
        self.node.sql(f"ALTER TABLE {self.table} SET (retention = '{retention}')")

    def first_window(self, view: str, columns: str = "kw") -> list[tuple[object, ...]]:
        return self.node.sql(f"SELECT {columns} FROM {self.table}_{view} WHERE window_start = '{FIRST}'")


@pytest.mark.parametrize("hours_kept", ["3 days", "5 years", ""])
def test_a_backfill_is_refused_or_reaches_a_stacked_rollup(shared_cluster: Cluster, hours_kept: str) -> None:
    readings = Readings(shared_cluster[0])
    readings.load(range(12))
    readings.add_view("hourly", "", "1 hour", hours_kept)
    readings.add_view("daily", "hourly", "1 day", "5 years")
    readings.keep("2 days")
    eventually(lambda: readings.count() == 0)
    if hours_kept == "3 days":
        eventually(lambda: not readings.first_window("hourly"))
    elif not hours_kept:
        readings.node.sql(f"ALTER MATERIALIZED VIEW {readings.table}_hourly SET (retention = '5 years')")

    readings.keep("100 days")
    saved = readings.load(range(12, 24))
    assert readings.first_window("daily") == [(12 + saved,)]
    assert saved == (12 if hours_kept == "5 years" else 0)
    assert readings.load(range(24, 48)) == 24


def add_homes(readings: Readings, meters: int, is_colocated: bool) -> None:
    node, table = readings.node, readings.table
    colocation = f", colocate_with = '{table}'" if is_colocated else ""
    node.sql(f"""CREATE TABLE {table}_homes (meter bigint, since timestamptz, moved bool,
                 PRIMARY KEY (meter, since)) WITH (valid_from = 'since' {colocation})""")
    node.sql(f"INSERT INTO {table}_homes SELECT m, '2020-01-01Z', false FROM generate_series(1, {meters}) m")
    node.sql(f"""INSERT INTO {table} (meter, ts) SELECT m, timestamptz '{FIRST}' + d * interval '24 hours'
                 FROM generate_series(1, {meters}) m, generate_series(0, 2) d""")


def add_joining_view(readings: Readings, name: str) -> str:
    node, table = readings.node, readings.table
    node.sql(f"""CREATE MATERIALIZED VIEW {table}_{name} WITH (retention = '5 years') AS
                 SELECT window_end, meter, moved, count(*) FROM TUMBLE({table}, ts, '1 day') r
                 JOIN AS_OF({table}_homes, r.ts) h USING (meter) GROUP BY 1, 2, 3""")
    return f"{table}_{name}"


@pytest.mark.parametrize("is_colocated", [False, True])
def test_records_expire_under_constant_changes_that_reach_them_or_warn(shared_cluster: Cluster,
                                                                       is_colocated: bool) -> None:
    readings = Readings(shared_cluster[0])
    node, table, meters = readings.node, readings.table, 200
    add_homes(readings, meters, is_colocated)
    add_joining_view(readings, "daily")
    readings.keep("2 days")

    warnings: dict[int, str] = {}
    with node.connect() as connection:
        connection.add_notice_handler(lambda notice: warnings.update({meter: notice.message_primary or ""}))
        for meter in range(1, meters + 1):
            connection.execute(f"UPDATE {table}_homes SET moved = true WHERE meter = {meter}".encode())
            if readings.count() == 0:
                break
            time.sleep(0.2)
    assert readings.count() == 0
    for missed, end in node.sql(f"SELECT meter, window_end FROM {table}_daily "
                                f"WHERE meter <= {meter} AND NOT moved"):
        named = map(datetime.fromisoformat, re.findall(r"up to ([^,]+)", warnings[missed]))
        assert "perhaps some" in warnings[missed] or end <= max(named)


def test_a_subscriber_gives_up_the_changes_that_expired_unsaved(shared_cluster: Cluster) -> None:
    """Roll-ups that begin apart save in turn. The changes stop when one has saved, and another has yet to."""
    readings = Readings(shared_cluster[0])
    node, table, meters = readings.node, readings.table, 200
    add_homes(readings, meters, True)
    copies: dict[str, dict[datetime, set[tuple[int, bool]]]] = {}
    is_over = threading.Event()

    def follow(view: str) -> None:
        copy = copies[view]
        with subscribe(node, view=view, emit="changes", since=FIRST.isoformat()) as messages:
            for message in itertools.takewhile(lambda _: not is_over.is_set(), messages):
                if message["type"] == "window":
                    end = datetime.fromisoformat(message["window_end"])
                    removed, added = ({(row["meter"], row["moved"]) for row in message[rows]}
                                      for rows in ("removed", "rows"))
                    copy[end] = added | (set() if message["whole"] else copy.get(end, set()) - removed)

    def differences(view: str) -> set[tuple[object, ...]]:
        return (set(node.sql(f"SELECT window_end, meter, moved FROM {view}"))
                ^ {(end, *row) for end, rows in dict(copies[view]).items() for row in rows})

    held_by = f"SELECT retention_held_by FROM millrace.tables WHERE table_name = '{table}'"
    followers = []
    holders: set[tuple[object, ...]] = set()
    warnings: list[object] = []
    with ThreadPoolExecutor() as pool, node.connect() as connection:
        connection.add_notice_handler(warnings.append)
        try:
            for meter in range(1, meters + 1):
                if meter in (1, 7, 16, 28):
                    view = add_joining_view(readings, f"daily_{len(copies)}")
                    copies[view] = {}
                    followers.append(pool.submit(follow, view))
                    readings.keep("2 days")
                connection.execute(f"UPDATE {table}_homes SET moved = true WHERE meter = {meter}".encode())
                if warnings:
                    holders.update(node.sql(held_by))
                if len(holders) > 1 or readings.count() == 0:
                    break
                time.sleep(0.3)
            eventually(lambda: readings.count() == 0)
            with suppress(AssertionError):
                eventually(lambda: not any(map(differences, copies)), 20)
            assert not any(left := list(map(differences, copies))), left
        finally:
            is_over.set()
            for follower in followers:
                follower.result()


def test_a_stacked_window_names_a_feed_whose_absence_left_no_rows(shared_cluster: Cluster) -> None:
    readings = Readings(shared_cluster[0])
    readings.add_view("daily", "", "1 day", "5 years", "meter = 0")
    readings.add_view("period", "daily", "10 days")
    readings.load(range(96), feed="north", progress=(FIRST + 4 * DAY).isoformat())
    eventually(lambda: readings.first_window("daily", "window_status") == [("final",)])
    readings.node.sql(f"CALL seal('{readings.table}', '{FIRST + 6 * DAY}')")
    readings.load(range(144, 720), feed="north", progress=(FIRST + 30 * DAY).isoformat())
    readings.node.sql(f"CALL close_feed('{readings.table}', 'north')")
    readings.keep("2 days")
    [before] = readings.first_window("period", "kw, missing_feeds")
    assert before[0] == 192 and "north" in str(before[1])

    eventually(lambda: readings.count() == 0)
    readings.add_view("later", "daily", "10 days", "9 years")
    for view in "period", "later":
        assert readings.first_window(view, "kw, missing_feeds") == [before]


def test_no_read_lacks_a_late_record_from_before_lateness_ended(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(5)
    cluster.form()
    readings = Meters(cluster[0], ", allowed_lateness = 'forever'", view=False, partitions=10)
    table = readings.table
    # A revision would fetch the record from a leader that is left alone.
    readings.node.sql(f"CREATE MATERIALIZED VIEW {readings.view} WITH (revise_every = '1 minute') AS "
                      + readings.select("TUMBLE({table}, ts, '1 minute')"))
    holders: dict[int, set[str]] = {}
    for partition, address in readings.node.sql("SELECT partition_id, node FROM millrace.replicas"):
        holders.setdefault(partition, set()).add(address)
    needed = [holders[0], {node.address for node in cluster.nodes[:3]}]   # The clock's and the catalog's.
    shards = "SELECT merger, followers FROM millrace.shards WHERE merger <> ''"
    needed += [{merger, *followers.split(",")}
               for merger, followers in eventually(lambda: readings.node.sql(shards))]
    doomed = next(set(pair) for nodes in holders.values() for pair in itertools.combinations(nodes, 2)
                  if not any(set(pair) <= group for group in needed))
    node = next(node for node in cluster.nodes if node.address not in doomed)
    total = f"SELECT sum(kw) FROM {readings.view} WHERE window_end = '{at(60)}'"
    filled = "SELECT partition_id, max(records) FROM millrace.replicas GROUP BY 1 HAVING max(records) > 0"
    for meter in itertools.count(1):   # Until one is of a partition that will lose its majority.
        readings.save(reading(meter, 2))
        eventually(lambda: sum(records for _, records in node.sql(filled)) == meter)
        if any(doomed <= holders[partition] for partition, _ in node.sql(filled)):
            break
    node.sql(f"CALL seal('{table}', '{at(60)}')")
    eventually(lambda: node.sql(f"SELECT 1 FROM millrace.views WHERE final_through >= '{at(60)}'"))
    assert node.sql(total) == [(meter,)]
    time.sleep(2)   # Or the mergers, which are still busy, may come across the record.
    readings.save(reading(meter, 1))
    for other in cluster.nodes:
        if other.address in doomed:
            other.kill()

    def is_altered() -> bool:
        with suppress(psycopg.OperationalError):   # It fails once the change is made, too.
            node.sql(f"ALTER TABLE {table} SET (allowed_lateness = '0')")
        return bool(node.sql("SELECT 1 FROM millrace.tables WHERE allowed_lateness = '0'"))

    eventually(is_altered)
    with suppress(psycopg.errors.CannotConnectNow):
        assert node.sql(total) == [(meter + 1,)]


def test_rows_set_aside_under_slow_clocks_stay_for_the_retention(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    readings = StrictMeters(cluster[0], view=False, partitions=1)
    readings.save(reading(1, -10 * 86_400), reading(1, 0), progress=at(1))
    readings.await_watermark(at(1))
    set_shims(cluster.nodes, "clock_shift_s", -8 * 86_400)
    seconds = itertools.count(2)
    eventually(lambda: readings.send(reading(1, next(seconds)), on_error="aside").status == 207)
    set_shims(cluster.nodes, "clock_shift_s", 0)
    eventually(lambda: readings.send(reading(1, next(seconds)), on_error="aside").status == 200)
    aside = readings.aside("ts")

    # The clocks' return is a leap ahead, which a few records do not confirm.
    eventually(lambda: readings.node.sql("SELECT time_confirmed FROM millrace.tables") == [(False,)])
    readings.node.sql(f"CALL confirm_time(to_timestamp({time.time()}))")
    readings.node.sql(f"ALTER TABLE {readings.table} SET (retention = '7 days')")
    eventually(lambda: readings.send(reading(1, next(seconds))) and
               not readings.node.sql(f"SELECT 1 FROM {readings.table} WHERE ts < '{at(0)}'"))
    assert readings.aside("ts") == aside


@pytest.mark.parametrize("release", ["this", "finalized", "not finalized", "0.5.0"])
def test_saved_windows_that_a_loss_took_whole_fail(make_cluster: Callable[..., Cluster],
                                                   release: str) -> None:
    """Unless it is this release that saves them, an earlier one does."""
    cluster = make_cluster(6)
    if release == "this":
        cluster.form()
    elif release == "0.5.0":
        release_0_5_0(cluster)
    else:
        previous_release(cluster)
    readings = Readings(cluster[0])
    readings.add_view("hourly", "", "1 hour", "5 years")
    readings.load(range(10), feed="north", progress=(FIRST + 10 * HOUR).isoformat())
    eventually(lambda: readings.node.sql(f"SELECT 1 FROM millrace.views WHERE saved_through > '{FIRST}'"))
    cluster.await_health()
    held = readings.node.sql("SELECT node FROM millrace.replicas WHERE table_name LIKE '%(saved windows)'")
    behind, *wiped = (node for node in cluster.nodes if (node.address,) in held)
    readings.node = next(node for node in cluster.nodes if (node.address,) not in held)
    behind.kill()
    if release in ("finalized", "0.5.0"):  # That needs all nodes.
        behind.change_machine()
    readings.load(range(10, 20), feed="north")
    readings.keep("2 days")
    eventually(lambda: readings.count() == 0)
    if release in ("finalized", "0.5.0"):
        upgrade(cluster)
        behind.return_to_old_machine()
    elif release == "not finalized":
        for node in cluster.nodes:
            node.program = None
            if node is not behind:
                node.kill()
                node.start()
    for node in wiped:
        node.wipe()
    behind.start()
    cluster.recover()

    def total(first: int, last: int) -> list[tuple[object, ...]]:
        return readings.node.sql(f"""SELECT sum(kw) FROM {readings.table}_hourly WHERE window_start
                                     BETWEEN '{FIRST + first * HOUR}' AND '{FIRST + last * HOUR}'""")

    for hours in (0, 30), (10, 10), (15, 15), (19, 19):
        with pytest.raises(psycopg.errors.DataCorrupted):
            total(*hours)
    assert (total(0, 9), total(20, 30)) == ([(10,)], [(None,)])


@pytest.mark.parametrize("is_finalized", [True, False])
def test_lost_windows_stay_lost_in_the_backup_of_a_lone_survivor(make_cluster: Callable[..., Cluster],
                                                                 tmp_path: Path, is_finalized: bool) -> None:
    cluster, other = make_cluster(4), make_cluster()
    if is_finalized:
        cluster.form()
    else:
        for node in previous_release(cluster).nodes:
            node.program = None
        cluster.restart()
    readings = Readings(cluster[0], partitions=4)   # So every node has some.
    readings.add_view("hourly", "", "1 hour", "5 years")
    readings.load(range(10))
    readings.keep("2 days")
    eventually(lambda: readings.count() == 0)
    cluster.await_health()
    held = readings.node.sql("SELECT node FROM millrace.replicas WHERE table_name LIKE '%(saved windows)'")
    [survivor] = (node for node in cluster.nodes if (node.address,) not in held)
    survivor.sql("CREATE USER boss WITH SUPERUSER PASSWORD 'a long password'")
    for node in cluster.nodes:
        if (node.address,) in held:
            node.wipe()
    cluster.recover()
    cluster.run("unlock", "boss")
    cluster.command_environment = {"MILLRACE_USER": "boss", "MILLRACE_PASSWORD": "a long password"}
    cluster.run("backup", tmp_path)

    other.form()
    other.run("restore", tmp_path, "--table", readings.table)
    readings.node = other[0]
    with pytest.raises(psycopg.errors.DataCorrupted):
        readings.first_window("hourly")


def test_an_erased_share_stays_out_of_windows_whose_records_expire_just_afterwards(
        shared_cluster: Cluster) -> None:
    readings = Readings(shared_cluster[0])
    node, table, meters = readings.node, readings.table, 200
    node.sql(f"""INSERT INTO {table} (meter, ts, kw)
                 SELECT m, timestamptz '{FIRST}' + d * interval '24 hours', m
                 FROM generate_series(1, {meters}) m, generate_series(0, 29) d""")
    node.sql(f"""CREATE MATERIALIZED VIEW {table}_daily WITH (retention = '5 years') AS
                 SELECT window_end, kw, count(*) FROM TUMBLE({table}, ts, '1 day') GROUP BY 1, 2""")
    readings.keep("2 days")

    warnings: list[object] = []
    with node.connect() as connection:
        connection.add_notice_handler(warnings.append)
        for meter in range(1, meters + 1):
            connection.execute("CALL erase(%s, %s)", [table, f'{{"meter": {meter}}}'])
            if warnings:
                break
            time.sleep(0.2)
    eventually(lambda: readings.count() == 0)
    assert meter > 1 and node.sql(f"SELECT DISTINCT kw FROM {table}_daily WHERE kw < {meter}") == []


def test_a_record_that_a_longer_retention_let_in_counts_if_that_ends_at_once(shared_cluster: Cluster) -> None:
    def backfill(customers: Customers) -> int:
        customers.view("each", "sum(kw) AS n", "meter", KEPT, "1 minute")
        customers.send([record(0, 0, 1)])
        customers.expire_all()
        customers.sql("ALTER TABLE $t SET (retention = '1 year')")
        assert customers.send([record(0, 1300, 100)]) == {"saved": 1}
        customers.expire_all()
        return int(customers.sql("SELECT sum(n) FROM $t_each")[0][0])

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(backfill, [Customers(shared_cluster[0]) for _ in range(4)])) == [101] * 4
