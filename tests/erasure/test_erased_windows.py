"""Saved windows lose the erased share and no other, however they are read."""

import re
import time
from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import KEPT, Customers, at, meter, owner, record, release_0_5_0, traces, upgrade
from harness.meters import next_with, subscribe


def six_minutes(cluster: Cluster, meters: range) -> Customers:
    customers = Customers(cluster[0])
    customers.send(record(number, seconds) for number in meters for seconds in range(0, 360, 30))
    customers.view("each", "count(*) AS n, max(kw) AS peak", "meter, owner", KEPT)
    return customers


def test_a_late_record_that_is_not_yet_saved_leaves_no_row_of_an_erased_key(shared_cluster: Cluster) -> None:
    customers = six_minutes(shared_cluster, range(8))
    customers.seal(360)
    customers.await_saved("each", 360)
    for number in range(6):
        customers.send([record(number, 1, kw=0)])
        customers.erase(number)
        assert customers.counts("$t_each", "sum(n)") == dict.fromkeys(range(number + 1, 8), 12)


def test_it_says_which_frozen_totals_it_has_changed(shared_cluster: Cluster) -> None:
    customers = six_minutes(shared_cluster, range(2))
    customers.send([record(5, 300)])
    customers.seal(360)
    customers.sql(f"ALTER TABLE $t SET (frozen_before = '{at(240)}')")
    assert customers.erase(5) == []
    [warning] = customers.erase(1)
    assert at(0)[:19] in warning and at(240)[:19] in warning and warning.endswith(f"{customers.table}_each")


def with_records_past_retention(cluster: Cluster) -> Customers:
    """A view with long windows keeps them."""
    customers = six_minutes(cluster, range(3))
    customers.view("long", "count(*) AS n", size="30 days")
    customers.stack("total", "each", options=KEPT)
    customers.seal(360)
    customers.await_saved("total", 360)
    customers.sql("ALTER TABLE $t SET (retention = '2 seconds')")
    return customers


def test_a_cut_window_with_all_its_records_keeps_the_later_share(shared_cluster: Cluster) -> None:
    customers = with_records_past_retention(shared_cluster)
    assert customers.erase(1, before=150) == []
    for _ in range(2):
        assert customers.counts("$t_each", "sum(n)") == {0: 12, 1: 7, 2: 12}
        assert customers.sql("SELECT n FROM $t_total") == [(31,)]
        customers.sql("VACUUM $t")


def test_an_upgrade_gives_back_the_share_that_0_5_0_took(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = release_0_5_0(make_cluster())
    customers = with_records_past_retention(cluster)
    customers.erase(1, before=150)
    customers.sql("VACUUM $t")
    assert customers.counts("$t_each", "sum(n)")[1] == 4
    customers.erase(2, before=150)
    upgrade(cluster)
    eventually(lambda: customers.states() == [("purged", None)] * 2)
    eventually(lambda: customers.counts("$t_each", "sum(n)") == {0: 12, 1: 7, 2: 7})
    assert customers.sql("SELECT n FROM $t_total") == [(26,)]


@pytest.mark.slow
def test_without_records_a_cut_window_is_computed_from_a_finer_one_or_the_call_is_refused(
        shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = six_minutes(shared_cluster, range(3))
    customers.send([record(3, 0)])
    customers.stack("coarse", "each", "meter", KEPT)
    customers.expire_all()
    shared_cluster.run("backup", tmp_path)
    [first] = tmp_path.glob("backups/*")

    edges = f'"{customers.table}_each" from {at(120)[:19]}Z to {at(240)[:19]}Z'
    with pytest.raises(psycopg.errors.InvalidParameterValue, match=edges):
        customers.erase(1, 3, before=150)
    assert customers.states() == []
    assert customers.counts("$t_each", "sum(n)") == {0: 12, 1: 12, 2: 12, 3: 1}
    assert customers.erase(3, before=150) == customers.erase(1, before=120) == []

    def check() -> None:
        for view in "each", "coarse":
            assert customers.counts(f"$t_{view}", "sum(n)") == {0: 12, 1: 8, 2: 12}

    check()
    customers.sql("VACUUM $t")
    check()
    shared_cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t CASCADE")
    shared_cluster.run("restore", tmp_path, "--backup", first.name, "--table", customers.table)
    check()


@pytest.mark.slow
def test_an_open_window_on_top_forgets_what_it_had_added_up(shared_cluster: Cluster) -> None:
    day = 24 * 3600
    customers = Customers(shared_cluster[0])
    [(start,)] = customers.sql(f"""SELECT extract(epoch FROM date_bin('10 days', now(), '1970-01-01Z')
                                                        - timestamptz '{at(0)}')::int - 20 * {day}""")
    customers.send(record(number, start + hours * 3600) for number in (1, 2) for hours in range(48))
    customers.view("each", "count(*) AS n", "meter, owner", KEPT, size="1 day")
    customers.stack("bills", "each", "owner", size="10 days")
    customers.stack("saved", "each", "owner", KEPT, size="10 days")
    customers.seal(start + 8 * day)
    with subscribe(customers.node, view=f"{customers.table}_bills", emit="final",
                   since=at(start)) as messages:
        customers.sql("ALTER TABLE $t SET (retention = '2 seconds')")
        eventually(lambda: not customers.counts())
        customers.erase(1)
        customers.seal(start + 10 * day)
        assert [row["owner"] for row in next_with(messages, status="final")["rows"]] == [owner(2)]
    customers.await_saved("saved", start + 10 * day)
    assert customers.sql("SELECT owner, n FROM $t_saved") == [(owner(2), 48)]


@pytest.mark.slow
def test_the_error_of_a_saved_window_no_longer_quotes_the_key(shared_cluster: Cluster,
                                                              tmp_path: Path) -> None:
    customers = Customers(shared_cluster[0])
    customers.send([record(31, 0)])
    customers.view("each", "sum(meter::bigint) AS n", "meter", KEPT)
    customers.expire_all()
    shared_cluster.run("backup", tmp_path)
    [first] = tmp_path.glob("backups/*")

    def error() -> str:
        with pytest.raises(psycopg.errors.InvalidTextRepresentation) as failure:
            customers.sql("SELECT * FROM $t_each")
        return str(failure.value)

    assert meter(31) in error()
    customers.erase(31)
    assert meter(31) not in error()
    customers.sql("VACUUM $t")
    assert meter(31) not in error() and traces(31, shared_cluster) == set()
    shared_cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t CASCADE")
    shared_cluster.run("restore", tmp_path, "--backup", first.name, "--table", customers.table)
    assert meter(31) not in error()


@pytest.mark.slow
def test_a_restore_takes_the_share_from_a_total_that_has_lost_only_some_records(shared_cluster: Cluster,
                                                                                tmp_path: Path) -> None:
    day = 24 * 3600
    customers = Customers(shared_cluster[0])
    [(start, age)] = customers.sql(f"""
        SELECT extract(epoch FROM t - timestamptz '{at(0)}')::int, extract(epoch FROM now() - t)::int
        FROM (SELECT date_bin('4 days', now(), '1970-01-01Z') - interval '8 days' AS t) AS edge""")
    customers.send([*(record(0, start + days * day) for days in range(4)), record(1, start + 3 * day),
                    *(record(number, start) for number in range(2, 8))])
    customers.view("each", "count(*) AS n", "meter", KEPT, size="1 day")
    customers.stack("total", "each", options=KEPT, size="4 days")
    customers.seal(start + 8 * day)
    customers.sql(f"ALTER TABLE $t SET (retention = '{age - day * 3 // 2} seconds')")
    eventually(lambda: customers.counts()[0] < 4, 60)
    shared_cluster.run("backup", tmp_path)
    customers.erase(1)

    def check_before_and_after_a_restore(total: int) -> None:
        assert customers.sql("SELECT n FROM $t_total") == [(total,)]
        customers.sql("DROP TABLE $t CASCADE")
        shared_cluster.run("restore", tmp_path, "--table", customers.table)
        assert customers.sql("SELECT n FROM $t_total") == [(total,)]
        customers.await_saved("total", start + 8 * day)
        assert customers.sql("SELECT n FROM $t_total") == [(total,)]

    check_before_and_after_a_restore(10)
    # The total's saver pauses once changes have kept coming, so it has yet to save the last of these.
    customers.erase(2)
    time.sleep(8)
    for number in range(3, 8):
        customers.erase(number)
    shared_cluster.run("backup", tmp_path)
    check_before_and_after_a_restore(4)


@pytest.mark.slow
def test_the_time_that_a_refusal_advises_erases_a_sliding_rollup_by_a_dimensions_key(
        shared_cluster: Cluster) -> None:
    """The dimension spells its keys otherwise."""
    node = shared_cluster[0]
    node.sql("""CREATE TABLE bills (id numeric, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1)""")
    node.sql("""CREATE TABLE payers (id numeric, since timestamptz, PRIMARY KEY (id, since))
                WITH (valid_from = 'since', colocate_with = 'bills')""")
    node.sql("INSERT INTO payers VALUES (1.0, '2020-01-01Z'), (2.0, '2020-01-01Z')")
    node.sql(f"""INSERT INTO bills SELECT id, timestamptz '{at(0)}' + m * interval '1 minute'
                 FROM generate_series(1, 2) id, generate_series(0, 9) m""")
    node.sql(f"""CREATE MATERIALIZED VIEW sliding WITH ({KEPT}) AS SELECT window_end, p.id, count(*)
                 FROM HOP(bills, ts, '1 minute', '3 minutes') b JOIN AS_OF(payers, b.ts) p ON p.id = b.id
                 GROUP BY 1, 2""")
    node.sql("CALL seal('bills', now()); ALTER TABLE bills SET (retention = '2 seconds')")
    eventually(lambda: not node.sql("SELECT 1 FROM bills"))

    erase = """CALL erase('bills', '{"id": 1}', before => '%s')"""
    with pytest.raises(psycopg.errors.InvalidParameterValue) as refusal:
        node.sql(erase % at(150))
    [advised] = re.findall(r"any from (\S+) on", str(refusal.value))
    assert advised == f"{at(720)[:19]}Z"
    node.sql(erase % advised)
    assert node.sql("SELECT DISTINCT id FROM sliding") == [(2,)]


def test_a_final_from_the_records_has_all_of_a_keys_erasure_or_none(cluster: Cluster) -> None:
    """The subscriber stalls, since its history is more than the buffers on the way hold."""
    minutes = 2880
    with cluster[0].connect() as reader:
        reader.execute(f"""
            CREATE TABLE t (m int, ts timestamptz, PRIMARY KEY (m, ts))
              WITH (event_time = ts, partitions = 2);
            INSERT INTO t SELECT m, timestamptz '2025-01-01Z' + g * interval '1 minute'
            FROM generate_series(1, 200) m, generate_series(0, {minutes - 1}) g""".encode())
        reader.execute("CALL seal('t', '2025-01-03Z')")
        reader.execute("""CREATE MATERIALIZED VIEW v AS SELECT window_end, m, count(*) AS n
                          FROM HOP(t, ts, '1 minute', '1 hour') GROUP BY 1, 2""")
        reader.execute("""DECLARE news CURSOR FOR SELECT m, n, window_end = '2025-01-03Z'
                          FROM subscribe('v', emit => 'final', since => '2025-01-01 01:00Z')""")
        rows = reader.execute("FETCH news").fetchall()
        cluster[0].sql("DELETE FROM t WHERE m = 1")
        while not any(is_last for *_, is_last in rows[-200:]):
            rows += reader.execute("FETCH 200 FROM news").fetchall()
    assert {n for m, n, _ in rows if m == 1} == {60}
