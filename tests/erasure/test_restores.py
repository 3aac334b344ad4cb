"""A restore applies every erasure that its location or its cluster knows of, or else it fails."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.backups import names
from harness.cluster import Cluster
from harness.erasure import Customers, meter, record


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


def erase_from(customers: Customers, table: str, number: int) -> None:
    customers.sql(f"CALL erase('{table}', '{json.dumps({'meter': meter(number)})}')")


def restored_meters(cluster: Cluster, customers: Customers, *arguments: object) -> set[int] | str:
    """Or what the restore said, if it failed. The table is dropped again."""
    done = cluster.run("restore", *arguments, check=False)
    if done.returncode != 0:
        assert not customers.sql("SELECT 1 FROM millrace.tables WHERE table_name = '$t'")
        return done.stderr
    keys = set(customers.counts())
    customers.sql("DROP TABLE $t")
    return keys


@pytest.mark.parametrize("then", ["", "ALTER TABLE copy RENAME TO renamed", "DROP TABLE copy"])
def test_the_operator_says_whether_an_erasure_in_a_copy_counts(cluster: Cluster, customers: Customers,
                                                               tmp_path: Path, then: str) -> None:
    customers.sql("ALTER TABLE $t RENAME TO renamed")
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "copy")
    erase_from(customers, "copy", 1)
    customers.sql(f"DROP TABLE renamed; {then}")
    assert "--erasures-of-copies=apply" in restored_meters(cluster, customers, tmp_path)
    assert restored_meters(cluster, customers, tmp_path, "--erasures-of-copies=ignore") == {1, 3}
    assert restored_meters(cluster, customers, tmp_path, "--erasures-of-copies=apply") == {3}
    # The table itself has known of it since.
    assert restored_meters(cluster, customers, tmp_path) == {3}


def test_so_it_is_for_a_copy_of_a_copy_that_only_a_backup_has(
        cluster: Cluster, make_cluster: Callable[..., Cluster], customers: Customers, tmp_path: Path) -> None:
    [first] = names(tmp_path)
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "child")
    cluster.run("backup", tmp_path)
    cluster.run("restore", tmp_path, "--table", "child", "--as", "grandchild")
    erase_from(customers, "grandchild", 1)
    customers.sql("DROP TABLE $t, child")
    cluster.run("backup", tmp_path)
    other = make_cluster()
    other.form()
    customers.node = other[0]
    assert '"grandchild"' in restored_meters(other, customers, tmp_path, "--backup", first)
    assert restored_meters(other, customers, tmp_path, "--backup", first, "--erasures-of-copies=apply") == {3}


def test_so_it_is_for_another_copy_that_has_taken_the_copys_place(cluster: Cluster, customers: Customers,
                                                                  tmp_path: Path) -> None:
    def roll_back() -> None:
        cluster.run("restore", tmp_path, "--backup", first, "--table", customers.table, "--as", "copy")
        customers.sql("DROP TABLE $t")
        customers.sql("ALTER TABLE copy RENAME TO $t")

    [first] = names(tmp_path)
    roll_back()
    cluster.run("backup", tmp_path)
    roll_back()
    customers.erase(1)
    customers.sql("DROP TABLE $t")
    assert "--erasures-of-copies=apply" in restored_meters(cluster, customers, tmp_path)
    assert restored_meters(cluster, customers, tmp_path, "--erasures-of-copies=apply") == {3}


def test_nobody_is_asked_about_a_key_that_the_table_has_erased_too(cluster: Cluster, customers: Customers,
                                                                   tmp_path: Path) -> None:
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "copy")
    for table in customers.table, "copy":
        erase_from(customers, table, 1)
    customers.sql("DROP TABLE $t")
    assert restored_meters(cluster, customers, tmp_path) == {3}


def test_a_table_that_takes_a_former_copys_name_is_still_itself(cluster: Cluster, customers: Customers,
                                                                tmp_path: Path) -> None:
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "old")
    cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t, old")
    cluster.run("restore", tmp_path, "--table", customers.table)
    customers.erase(1)
    assert "--erasures-of-copies" in cluster.run("restore", tmp_path, "--table", "old", check=False).stderr
    cluster.run("restore", tmp_path, "--table", "old", "--erasures-of-copies=ignore")
    assert customers.counts("old") == {1: 1, 3: 1}
    customers.sql("DROP TABLE old")
    customers.sql("ALTER TABLE $t RENAME TO old")
    cluster.run("restore", tmp_path, "--table", customers.table)
    assert customers.counts() == {3: 1}


def test_another_backups_missing_receipts_fail_a_restore(
        cluster: Cluster, make_cluster: Callable[..., Cluster], customers: Customers, tmp_path: Path) -> None:
    cluster.run("backup", tmp_path)
    sound = set(tmp_path.rglob("*.receipts.0"))
    customers.erase(*range(3, 20))
    cluster.run("backup", tmp_path)
    for path in set(tmp_path.rglob("*.receipts.0")) - sound:
        path.unlink()
    other = make_cluster()
    other.form()
    first, _, last = names(tmp_path)
    customers.node = other[0]
    refusal = restored_meters(other, customers, tmp_path, "--backup", first)
    assert f"in backup {last}" in refusal and "--accept-missing-erasures" in refusal
    assert restored_meters(other, customers, tmp_path, "--backup", first,
                           "--accept-missing-erasures") == {1, 3}
    # The table itself still has all that the backup had.
    cluster.run("restore", tmp_path, "--backup", first, "--table", customers.table, "--as", "copy")
    customers.node = cluster[0]
    assert customers.counts("copy") == {1: 1}


def test_only_a_later_backup_that_cannot_be_read_fails_a_restore(cluster: Cluster, customers: Customers,
                                                                 tmp_path: Path) -> None:
    for _ in range(2):
        cluster.run("backup", tmp_path)
    first, middle, last = names(tmp_path)
    customers.sql("DROP TABLE $t")
    (tmp_path / "backups" / middle).write_bytes(b"damaged")
    assert f"backup {middle} may know" in restored_meters(cluster, customers, tmp_path, "--backup", first)
    assert restored_meters(cluster, customers, tmp_path, "--backup", last) == {1, 3}


def test_another_cluster_knows_only_the_erasures_before_the_last_backup(
        make_cluster: Callable[..., Cluster], customers: Customers, tmp_path: Path) -> None:
    other = make_cluster()
    other.form()
    other.run("restore", tmp_path)
    customers.node = other[0]
    assert 2 in customers.counts()


def test_a_copy_whose_receipts_were_lost_can_be_left_out(cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(cluster[0], "partitions = 1")
    customers.send([record(1, 0), record(2, 0)])
    cluster.run("backup", tmp_path)
    restore = ["restore", str(tmp_path), "--table", customers.table, "--as", "copy"]
    cluster.run(*restore)
    customers.erase(1)
    too_many = ",".join(f'{{"meter": "{number}"}}' for number in range(100_001))
    customers.sql(f"CALL erase('copy', '[{too_many}]')")
    customers.sql("DROP TABLE copy")
    assert "--erasures-of-copies=ignore" in cluster.run(*restore, check=False).stderr
    cluster.run(*restore, "--erasures-of-copies=ignore")
    assert customers.counts("copy") == {2: 1}
