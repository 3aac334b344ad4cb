"""A restore applies every erasure that its location or its cluster knows of."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.backups import names
from harness.cluster import Cluster
from harness.erasure import Customers, meter, record
from harness.known import known_issue, where_it_shows


@pytest.fixture
def customers(cluster: Cluster, tmp_path: Path) -> Customers:
    """There is a backup of meters 1 to 3, and 2 has been erased since."""
    customers = Customers(cluster[0])
    customers.send(record(number, 0) for number in (1, 2, 3))
    cluster.run("backup", tmp_path)
    customers.erase(2)
    return customers


def test_the_next_backup_tells_of_erasures_in_a_table_that_was_dropped(
        cluster: Cluster, make_cluster: Callable[..., Cluster], customers: Customers, tmp_path: Path) -> None:
    customers.sql("VACUUM $t")
    customers.erase(3)
    customers.sql("DROP TABLE $t")
    cluster.restart()
    cluster.run("backup", tmp_path)
    other = make_cluster()
    other.form()
    assert "repeated" not in other.run("restore", tmp_path, "--backup", names(tmp_path)[0]).stdout
    customers.node = other[0]
    assert customers.counts() == {1: 1}
    assert customers.send([record(2, 0)]) == {"erased": 1}


def test_a_cluster_applies_its_own_erasures_that_no_backup_has(cluster: Cluster, customers: Customers,
                                                               tmp_path: Path) -> None:
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "copy")
    assert customers.counts("copy") == {1: 1, 3: 1}
    customers.erase(3)
    customers.sql("DROP TABLE $t, copy")
    cluster.run("restore", tmp_path)
    assert customers.counts() == {1: 1}


def test_a_backup_after_a_loss_hides_no_erasure(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster, other = make_cluster(), make_cluster()
    cluster.form()
    other.form()
    customers = Customers(cluster[1])
    customers.send(record(number, 0) for number in (1, 2))
    cluster.run("backup", tmp_path)
    cluster[0].kill()
    customers.erase(2)
    cluster.run("backup", tmp_path)
    for node in cluster.nodes:
        node.kill()
    cluster[0].start()
    cluster.recover()
    cluster.run("backup", tmp_path)

    customers.node = other[0]
    first, _, last = names(tmp_path)
    for name in first, last:
        other.run("restore", tmp_path, "--backup", name, "--table", customers.table, "--as", name)
        assert 2 not in customers.counts(f'"{name}"')
    assert customers.counts(f'"{first}"') == {1: 1}


def test_an_erasure_in_a_copy_spares_the_originals_later_backups(
        cluster: Cluster, make_cluster: Callable[..., Cluster], customers: Customers, tmp_path: Path) -> None:
    staging = make_cluster()
    staging.form()
    staging.run("restore", tmp_path)
    customers.node = staging[0]
    customers.erase(1)
    staging.run("backup", tmp_path)
    cluster.run("backup", tmp_path)
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "copy")
    customers.node = cluster[0]
    assert customers.counts("copy") == {1: 1, 3: 1}


def test_an_erasure_in_a_copy_spares_the_table_that_the_backup_has_beside_it(
        cluster: Cluster, make_cluster: Callable[..., Cluster], customers: Customers, tmp_path: Path) -> None:
    table = customers.table
    cluster.run("restore", tmp_path, "--table", table, "--as", "copy")
    customers.table = "copy"
    customers.erase(1)
    cluster.run("backup", tmp_path)
    customers.sql(f"DROP TABLE {table}")
    customers.sql("ALTER TABLE copy RENAME TO renamed")
    other = make_cluster()
    other.form()
    other.run("restore", tmp_path, "--table", "copy")
    for target in cluster, other:
        target.run("restore", tmp_path, "--table", table)
        customers.node = target[0]
        assert customers.counts(table) == {1: 1, 3: 1}
    assert customers.counts("copy") == {3: 1}


def test_an_erasure_in_a_later_copy_counts_only_once_that_has_taken_the_tables_place(
        cluster: Cluster, customers: Customers, tmp_path: Path) -> None:
    table = customers.table
    [first] = names(tmp_path)

    def erase_in_copy(name: str, number: int) -> None:
        cluster.run("restore", tmp_path, "--backup", first, "--table", table, "--as", name)
        customers.sql(f"CALL erase('{name}', '{json.dumps({'meter': meter(number)})}')")

    def restored() -> set[int]:
        cluster.run("restore", tmp_path, "--backup", first)
        keys = set(customers.counts())
        customers.sql("DROP TABLE $t")
        return keys

    erase_in_copy("dropped", 3)
    erase_in_copy("copy", 1)
    customers.sql("DROP TABLE $t, dropped")
    cluster.run("backup", tmp_path)
    assert restored() == {1, 3}
    customers.sql("ALTER TABLE copy RENAME TO $t")
    customers.sql("ALTER TABLE $t RENAME TO successor")
    assert restored() == {3}


def test_a_copy_of_a_table_that_is_gone_takes_its_place(cluster: Cluster, customers: Customers,
                                                        tmp_path: Path) -> None:
    table = customers.table
    customers.sql("DROP TABLE $t")
    for name in "look", "successor":
        cluster.run("restore", tmp_path, "--table", table, "--as", name)
    customers.sql("DROP TABLE look")
    customers.table = "successor"
    customers.erase(1)
    cluster.run("restore", tmp_path)
    assert customers.counts(table) == {3: 1}


@pytest.mark.parametrize("takes_its_place", [True, pytest.param(False, marks=known_issue(
    "restores-8: an erasure in the copy of a renamed table reaches a backup from before the rename"))])
def test_a_copy_beside_a_renamed_table(cluster: Cluster, customers: Customers, tmp_path: Path,
                                       takes_its_place: bool) -> None:
    customers.sql("ALTER TABLE $t RENAME TO renamed")
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "copy")
    customers.sql(f"CALL erase('copy', '{json.dumps({'meter': meter(1)})}')")
    customers.sql("DROP TABLE renamed")
    if takes_its_place:
        customers.sql("ALTER TABLE copy RENAME TO renamed")
    cluster.run("restore", tmp_path)
    counts = customers.counts()
    with where_it_shows():
        assert counts == ({3: 1} if takes_its_place else {1: 1, 3: 1})


def test_a_table_that_takes_a_former_copys_name_is_still_itself(cluster: Cluster, customers: Customers,
                                                                tmp_path: Path) -> None:
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "old")
    cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t, old")
    cluster.run("restore", tmp_path, "--table", customers.table)
    customers.erase(1)
    cluster.run("restore", tmp_path, "--table", "old")
    assert customers.counts("old") == {1: 1, 3: 1}
    customers.sql("DROP TABLE old")
    customers.sql("ALTER TABLE $t RENAME TO old")
    cluster.run("restore", tmp_path, "--table", customers.table)
    assert customers.counts() == {3: 1}


def test_another_backups_missing_receipts_are_reported(cluster: Cluster, make_cluster: Callable[..., Cluster],
                                                       customers: Customers, tmp_path: Path) -> None:
    cluster.run("backup", tmp_path)
    sound = set(tmp_path.rglob("*.receipts.0"))
    customers.erase(*range(3, 20))
    cluster.run("backup", tmp_path)
    for path in set(tmp_path.rglob("*.receipts.0")) - sound:
        path.unlink()
    other = make_cluster()
    other.form()
    first, _, last = names(tmp_path)
    said = other.run("restore", tmp_path, "--backup", first).stdout
    assert f"only backup {last} knows of must be repeated" in said
    customers.node = other[0]
    assert customers.counts() == {1: 1, 3: 1}


def test_another_cluster_knows_only_the_erasures_before_the_last_backup(
        make_cluster: Callable[..., Cluster], customers: Customers, tmp_path: Path) -> None:
    other = make_cluster()
    other.form()
    other.run("restore", tmp_path)
    customers.node = other[0]
    assert 2 in customers.counts()
