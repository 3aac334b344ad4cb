"""An erasure takes what was stored before it, and nothing of the key's next customer."""

from collections.abc import Callable
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, meter, owner, record, release_0_5_0, traces, upgrade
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


def in_minutes(minutes: float) -> str:
    return (datetime.now(timezone.utc) + timedelta(minutes=minutes)).isoformat()


def is_time_confirmed(customers: Customers) -> bool | None:
    [(answer,)] = customers.sql("SELECT time_confirmed FROM millrace.tables WHERE table_name = '$t'")
    return None if answer is None else bool(answer)


def after_an_outage(cluster: Cluster) -> Customers:
    form_with_shims(cluster)
    customers = Customers(cluster[0], "partitions = 1")
    customers.send([record(1, 0)])
    eventually(lambda: is_time_confirmed(customers))
    set_shims(cluster.nodes, "clock_shift_s", 3 * 3600)  # To a table, an outage looks just like this.
    eventually(lambda: is_time_confirmed(customers) is False)
    return customers


def erase_before(customers: Customers, time: str) -> None:
    customers.sql(f"""CALL erase('$t', '{{"meter": "{meter(1)}"}}', before => '{time}')""")


def test_an_erasure_needs_before_until_the_time_is_confirmed(make_cluster: Callable[..., Cluster]) -> None:
    customers = after_an_outage(make_cluster())
    backlog = [record(1, 0) | {"ts": in_minutes(minutes)} for minutes in (60, 120)]
    # They are from the future until the partition's leader has heard of the leap too.
    eventually(lambda: customers.send(backlog) == {"saved": 2})
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="confirm_time"):
        customers.erase(1)
    erase_before(customers, in_minutes(90))
    assert customers.send(backlog) == {"erased": 1, "duplicate": 1}
    customers.sql(f"CALL confirm_time('{in_minutes(180)}')")
    customers.erase(1)
    assert customers.send(backlog) == {"erased": 2}


@pytest.mark.parametrize("mistake", ["confirmed leap", "before"])
def test_an_erasure_from_the_future_refuses_records_until_it_is_dated_again(
        make_cluster: Callable[..., Cluster], mistake: str) -> None:
    cluster = make_cluster()
    customers = after_an_outage(cluster)
    customers.dimension("tariffs")
    if mistake == "before":
        erase_before(customers, in_minutes(175))
    else:
        customers.sql(f"CALL confirm_time('{in_minutes(180)}')")
        customers.erase(1)
    erased_at = in_minutes(0)
    set_shims(cluster.nodes, "clock_shift_s", 0)
    new = record(1, 0) | {"ts": in_minutes(0)}
    eventually(lambda: b"redate_erasures" in customers.post([new]).body)
    eventually(lambda: b"redate_erasures" in customers.post(tariffs(1, [in_minutes(1)]), "_tariffs").body)
    cluster.restart()
    eventually(lambda: b"redate_erasures" in customers.post([new]).body)
    assert customers.send([record(2, 0)]) == {"saved": 1}

    with pytest.raises(psycopg.errors.InvalidParameterValue):
        customers.sql(f"CALL redate_erasures('$t', '{in_minutes(60)}')")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="for that table"):
        customers.sql(f"CALL redate_erasures('$t_tariffs', '{erased_at}')")
    customers.sql(f"CALL redate_erasures('$t', '{erased_at}')")
    assert customers.send([record(1, 0), new]) == {"erased": 1, "saved": 1}
    assert customers.send(tariffs(1, [in_minutes(1)]), "_tariffs") == {"saved": 1}
    assert customers.sql("SELECT max(before) < now() FROM millrace.erasures") == [(True,)]


def test_a_restore_applies_an_erasure_that_followed_an_outage(make_cluster: Callable[..., Cluster],
                                                              tmp_path: Path) -> None:
    cluster = make_cluster()
    customers = after_an_outage(cluster)
    customers.dimension("tariffs")
    assert customers.send(tariffs(1, in_month(1)), "_tariffs") == {"saved": len(YEARS)}
    cluster.command_environment = cluster[0].environment
    cluster.run("backup", tmp_path)
    customers.sql(f"CALL confirm_time('{in_minutes(180)}')")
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
