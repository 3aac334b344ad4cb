"""What release 0.5.0 has erased stays erased, and what it has kept is kept."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.erasure import KEPT, Customers, at, meter, record, release_0_5_0, upgrade


def test_a_dimension_keeps_the_rows_that_it_took_after_an_erasure(make_cluster: Callable[..., Cluster],
                                                                  tmp_path: Path) -> None:
    cluster = release_0_5_0(make_cluster())
    customers = Customers(cluster[0])
    customers.erase(1, 2)
    customers.dimension("homes")
    home = {"meter": meter(1), "since": at(0), "owner": "next", "version": 1}
    assert customers.send([home], "_homes") == {"saved": 1}
    upgrade(cluster)
    for version in 2, 4:
        assert customers.send([home | {"version": version}, home | {"meter": meter(2)}], "_homes") == {
            "corrected": 1, "erased": 1}
        customers.sql("UPDATE $t_homes SET owner = 'renamed', version = version + 1")
        cluster.run("backup", tmp_path / "saved")
        customers.sql("DROP TABLE $t CASCADE")
        cluster.run("restore", tmp_path / "saved", "--table", customers.table)
        assert customers.sql("SELECT owner, version FROM $t_homes") == [("renamed", version + 1)]


def with_only_rollups_left(cluster: Cluster) -> Customers:
    """Meter 1 has records in the first two windows of three."""
    customers = Customers(cluster[0])
    customers.send([record(0, 0), record(0, 300), record(1, 0), record(1, 130)])
    customers.view("each", "count(*) AS n", "meter", KEPT)
    customers.stack("coarse", "each", "meter", KEPT)
    customers.expire_all()
    return customers


@pytest.mark.slow
def test_a_restore_blanks_the_cut_window_that_it_blanked(make_cluster: Callable[..., Cluster],
                                                         tmp_path: Path) -> None:
    cluster = release_0_5_0(make_cluster())
    customers = with_only_rollups_left(cluster)
    saved = tmp_path / "saved"
    cluster.run("backup", saved)
    [first] = saved.glob("backups/*")
    customers.erase(1, before=150)
    cluster.run("backup", saved)
    upgrade(cluster)
    customers.sql("DROP TABLE $t CASCADE")
    cluster.run("restore", saved, "--backup", first.name, "--table", customers.table, "--doubtful-rows=erase")
    for view in "each", "coarse":
        assert customers.counts(f"$t_{view}", "sum(n)") == {0: 2}


def test_an_erasure_in_a_copy_that_it_made_spares_the_original(make_cluster: Callable[..., Cluster],
                                                               tmp_path: Path) -> None:
    cluster = release_0_5_0(make_cluster())
    customers = Customers(cluster[0])
    customers.send([record(1, 0)])
    cluster.run("backup", tmp_path / "saved")
    cluster.run("restore", tmp_path / "saved", "--table", customers.table, "--as", "copy")
    customers.sql(f"CALL erase('copy', '{json.dumps({'meter': meter(1)})}')")
    upgrade(cluster)
    customers.sql("DROP TABLE $t")
    assert "--erasures-of-copies" in cluster.run("restore", tmp_path / "saved", check=False).stderr
    cluster.run("restore", tmp_path / "saved", "--erasures-of-copies=ignore")
    assert customers.counts() == {1: 1}
