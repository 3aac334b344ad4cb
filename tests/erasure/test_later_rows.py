"""An erasure takes what was stored before it, and nothing of the key's next customer."""

from collections.abc import Callable
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, meter, owner, record, release_0_5_0, traces, upgrade
from harness.known import known_issue, where_it_shows
from harness.programs import RELEASE_0_5_0
from harness.shims import form_with_shims, set_shims

YEARS = range(2100, 2124)


def with_tariffs(cluster: Cluster) -> Customers:
    customers = Customers(cluster[0])
    customers.dimension("tariffs")
    return customers


def tariffs(number: int, starts: list[str], version: int = 1) -> list[dict[str, object]]:
    return [{"meter": meter(number), "since": start, "owner": owner(number), "version": version}
            for start in starts]


def in_month(month: int) -> list[str]:
    return [f"{year}-{month:02}-01Z" for year in YEARS]


@pytest.mark.parametrize("then", ["SELECT 1", "VACUUM $t"])
def test_new_rows_are_saved_at_and_between_the_times_of_rows_that_lay_ahead(shared_cluster: Cluster,
                                                                            then: str) -> None:
    customers = with_tariffs(shared_cluster)
    soon = datetime.now(timezone.utc) + timedelta(minutes=5)
    ahead = [record(1, 0) | {"ts": (soon + timedelta(seconds=n)).isoformat()} for n in range(48)]
    customers.send(one | {"version": 5} for one in ahead[::2])
    customers.send(tariffs(1, in_month(1), version=5), "_tariffs")
    customers.sql("DELETE FROM $t_tariffs WHERE since = '2100-01-01Z'")
    customers.erase(1)
    customers.sql(then)
    assert customers.counts() == customers.counts("$t_tariffs") == {}
    assert customers.send(ahead) == {"saved": 48}
    assert customers.send(tariffs(1, in_month(1) + in_month(7)), "_tariffs") == {"saved": 48}
    customers.sql("VACUUM $t")
    assert customers.counts() == customers.counts("$t_tariffs") == {1: 48}


def test_rows_that_lay_ahead_leave_no_byte_and_no_restore_brings_them_back(shared_cluster: Cluster,
                                                                           tmp_path: Path) -> None:
    customers = with_tariffs(shared_cluster)
    for numbers in [21], range(22, 30):
        for number in numbers:
            customers.send(tariffs(number, in_month(1)), "_tariffs")
        shared_cluster.run("backup", tmp_path)  # That flushes.
    customers.sql("DELETE FROM $t_tariffs WHERE since = '2100-01-01Z'")
    customers.erase(21)
    customers.sql("VACUUM $t")
    assert traces(21, shared_cluster) == set()

    shared_cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t CASCADE")
    first = min(tmp_path.glob("backups/*")).name
    shared_cluster.run("restore", tmp_path, "--backup", first, "--table", customers.table)
    assert customers.counts("$t_tariffs") == {}
    assert customers.send(tariffs(21, in_month(1)), "_tariffs") == {"saved": 24}


def test_rules_that_0_5_0_made_for_such_rows_lapse(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = release_0_5_0(make_cluster())
    customers = with_tariffs(cluster)
    for number in 1, 2:
        customers.sql("VACUUM $t")
        customers.send(tariffs(number, in_month(1)), "_tariffs")
        customers.erase(number)
    upgrade(cluster)
    for number in 1, 2:
        rows = tariffs(number, [at(0), *in_month(1), *in_month(7)])
        eventually(lambda: customers.post(rows, "_tariffs").status == 200)
    customers.sql("VACUUM $t")
    assert customers.counts("$t_tariffs") == {1: 48, 2: 48}


def test_the_row_that_starts_again_yields_to_any_version_of_the_next_customers(shared_cluster: Cluster,
                                                                               tmp_path: Path) -> None:
    customers = with_tariffs(shared_cluster)
    customers.send(tariffs(1, [at(0)], version=7), "_tariffs")
    shared_cluster.run("backup", tmp_path)
    [first] = tmp_path.glob("backups/*")
    customers.erase(1, before=100)
    shared_cluster.run("backup", tmp_path)
    [row] = tariffs(1, [at(100)], version=0)
    assert customers.send([row | {"owner": "next"}], "_tariffs") == {"corrected": 1}
    customers.sql("DROP TABLE $t CASCADE")
    shared_cluster.run("restore", tmp_path, "--backup", first.name, "--table", customers.table)
    assert customers.send([row | {"owner": "next"}], "_tariffs") == {"corrected": 1}


def test_a_dimension_that_is_created_afterwards_refuses_the_erased_time(shared_cluster: Cluster) -> None:
    customers = Customers(shared_cluster[0])
    customers.erase(1, before=100)
    customers.dimension("tariffs")
    assert customers.send(tariffs(1, [at(0), at(100)]) + tariffs(2, [at(0)]), "_tariffs") == {
        "erased": 1, "saved": 2}


def test_an_erasure_during_a_leap_of_the_clocks_spares_the_records_that_follow(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    customers = Customers(cluster[0], "partitions = 1, retention = '1 day'")
    customers.send([record(1, 0)])

    def is_leaping() -> bool:
        return "leap" in str(customers.sql("SELECT retention_held_by FROM millrace.tables"))

    set_shims(cluster.nodes, "clock_shift_s", 365 * 86_400)
    eventually(is_leaping)
    warnings = customers.erase(1)
    set_shims(cluster.nodes, "clock_shift_s", 0)
    eventually(lambda: not is_leaping())
    new = record(1, 0) | {"ts": (datetime.now(timezone.utc) + timedelta(minutes=1)).isoformat()}
    # It is expired until the leader too has the right time.
    eventually(lambda: customers.send([record(1, 0), new]) == {"erased": 1, "saved": 1}, 20)
    assert "leap" in warnings[0]


def after_an_outage(cluster: Cluster) -> Customers:
    form_with_shims(cluster)
    customers = Customers(cluster[0], "partitions = 1, retention = '30 days'")
    customers.send([record(1, 0)])
    set_shims(cluster.nodes, "clock_shift_s", 3 * 3600)  # To a table, an outage looks just like this.
    eventually(lambda: "leap" in str(customers.sql("SELECT retention_held_by FROM millrace.tables")))
    return customers


def test_records_of_the_time_of_a_long_outage_stay_erased(make_cluster: Callable[..., Cluster]) -> None:
    customers = after_an_outage(make_cluster())
    now = datetime.now(timezone.utc)
    backlog = [record(1, 0) | {"ts": (now + timedelta(minutes=n)).isoformat()} for n in range(-50, 10)]
    assert customers.send(backlog) == {"saved": 60}
    customers.erase(1)
    assert customers.send(backlog) == {"erased": 60}


@known_issue("record-13: an erasure in a leap that a stored record confirms refuses new rows up to that one")
def test_records_are_saved_after_an_erasure_in_a_leap_that_looked_like_an_outage(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    customers = after_an_outage(cluster)
    new, ahead = (record(1, 0) | {"ts": (datetime.now(timezone.utc) + timedelta(minutes=n)).isoformat()}
                  for n in (5, 9))
    assert customers.send([ahead]) == {"saved": 1}
    customers.erase(1)
    set_shims(cluster.nodes, "clock_shift_s", 0)
    outcomes = customers.send([new])
    with where_it_shows():
        assert outcomes == {"saved": 1}


def test_a_restore_applies_an_erasure_that_followed_an_outage(make_cluster: Callable[..., Cluster],
                                                              tmp_path: Path) -> None:
    cluster = make_cluster()
    customers = after_an_outage(cluster)
    customers.dimension("tariffs")
    assert customers.send(tariffs(1, in_month(1)), "_tariffs") == {"saved": len(YEARS)}
    cluster.command_environment = cluster[0].environment
    cluster.run("backup", tmp_path)
    customers.erase(1)
    customers.sql("DROP TABLE $t CASCADE")
    cluster.run("restore", tmp_path)
    assert customers.counts("$t_tariffs") == {}


def test_an_upgrade_ends_an_erasure_from_a_leap_of_the_clocks(make_cluster: Callable[..., Cluster],
                                                              tmp_path: Path) -> None:
    cluster = make_cluster()
    cluster.program = RELEASE_0_5_0
    for node in cluster.nodes:
        node.program = RELEASE_0_5_0
    form_with_shims(cluster)
    customers = Customers(cluster[0], "partitions = 1")
    set_shims(cluster.nodes, "clock_shift_s", 365 * 86_400)

    def erases_a_year() -> bool:
        with suppress(psycopg.errors.CannotConnectNow):  # Until the nodes agree on the time.
            customers.erase(1)
        return bool(customers.sql(f"SELECT 1 FROM millrace.erasures WHERE before > '{at(300 * 86_400)}'"))

    eventually(erases_a_year)
    set_shims(cluster.nodes, "clock_shift_s", 0)
    upgrade(cluster)
    eventually(lambda: customers.sql("SELECT max(before) < now() FROM millrace.erasures") == [(True,)], 20)
    customers.sql("VACUUM $t")
    old_and_new = [record(1, 0), record(1, 0) | {"ts": datetime.now(timezone.utc).isoformat()}]
    assert customers.send(old_and_new) == {"erased": 1, "saved": 1}

    cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t")
    cluster.run("restore", tmp_path, "--table", customers.table)
    assert customers.send(old_and_new) == {"erased": 1, "duplicate": 1}


def test_a_value_is_not_rounded_to_another_key(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("""CREATE TABLE accounts (id numeric(20, 0), ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1)""")
    node.sql("INSERT INTO accounts VALUES (4, '2024-01-01Z'), (5, '2024-01-01Z')")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="decimal places"):
        node.sql("""CALL erase('accounts', '{"id": 4.6}')""")
    node.sql("""CALL erase('accounts', '{"id": 4.00}')""")
    assert node.sql("SELECT id FROM accounts") == [(5,)]
