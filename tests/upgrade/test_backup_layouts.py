"""A backup has the layout of its cluster, whatever else its location holds."""

from collections.abc import Callable
from pathlib import Path

from harness.backups import names
from harness.cluster import Cluster
from harness.erasure import Customers, record
from harness.programs import PREVIOUS


def layouts(location: Path, kind: str) -> set[int]:
    return {path.read_bytes()[8] for path in location.rglob(f"*.{kind}.0")}


def test_the_first_backup_has_the_layout_of_its_cluster(cluster: Cluster, tmp_path: Path) -> None:
    Customers(cluster[0]).send([record(1, 0)])
    cluster.run("backup", tmp_path)
    [of_nodes] = layouts(tmp_path, "image")
    assert layouts(tmp_path, "catalog") == layouts(tmp_path, "tables") == {of_nodes}


def test_a_newer_layout_in_the_location_leaves_the_way_back_open(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    old = make_cluster()
    for node in old.nodes:
        node.program = PREVIOUS
    old.form()
    customers = Customers(old[0])
    customers.send([record(1, 0), record(2, 0)])
    old.run("backup", tmp_path)
    cluster.run("restore", tmp_path)
    customers.node = cluster[0]
    customers.erase(2)
    cluster.run("backup", tmp_path)

    customers.node = old[0]
    customers.sql("DROP TABLE $t")
    assert "finalize its upgrade" in old.run("restore", tmp_path, check=False).stderr
    old.run("restore", tmp_path, "--backup", names(tmp_path)[0])
    assert customers.counts() == {1: 1}
    old.run("backup", tmp_path, "--keep", 1)
    old.run("restore", tmp_path, "--table", customers.table, "--as", "copy")
    assert customers.counts("copy") == {1: 1}
