"""The backups and the commands of earlier releases bring no erased key back."""

import subprocess
import tarfile
from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster
from harness.erasure import Customers, previous_release, record, upgrade
from harness.programs import PREVIOUS


def test_a_backup_of_0_4_loses_the_text_of_its_invalid_rows(cluster: Cluster, tmp_path: Path) -> None:
    """Its table has four partitions, and the invalid rows `ann,soon 0` to `bob,soon 5`."""
    with tarfile.open(Path(__file__).with_name("invalid-rows-0.4.0.tar.xz")) as archive:
        archive.extractall(tmp_path)
    counts = "SELECT left(aside_raw, 3), count(*) FROM t_aside GROUP BY 1 ORDER BY 1"
    cluster.run("restore", tmp_path / "backup")
    assert cluster[0].sql(counts) == [("ann", 6), ("bob", 6)]
    cluster[0].sql("""CALL erase('t', '{"meter": "ann"}', doubtful_rows => 'erase')""")
    cluster[0].sql("DROP TABLE t")
    assert "--doubtful-rows" in cluster.run("restore", tmp_path / "backup", check=False).stderr
    cluster.run("restore", tmp_path / "backup", "--doubtful-rows=erase")
    assert cluster[0].sql(counts) == [(None, 12)]


def test_erasures_reach_a_backup_of_the_previous_release_throughout_an_upgrade(
        make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    def run_previous(*arguments: str | Path, check: bool = True) -> str:
        return subprocess.run([PREVIOUS, *arguments, "--cluster", cluster.addresses], check=check, text=True,
                              stderr=subprocess.PIPE, timeout=120).stderr

    def start_this_release(*nodes: int) -> None:
        for index in nodes:
            cluster[index].kill()
            cluster[index].program = None
            cluster[index].start()
        cluster.await_health()

    cluster = previous_release(make_cluster())
    plain, faulty = Customers(cluster[0]), Customers(cluster[0])
    for customers in plain, faulty:
        customers.send([record(1, 0), record(2, 0)])
    faulty.send([record(2, 1) | {"kw": "none"}])
    faulty.sql("""CREATE TABLE homes (id int, since timestamptz, PRIMARY KEY (id, since))
                  WITH (valid_from = 'since')""")
    run_previous("backup", tmp_path)
    start_this_release(0)
    for customers in plain, faulty:
        customers.node = cluster[1]  # A node of this release may have to wait for the catalog's leader.
        customers.erase(1)
        customers.node = cluster[0]
    plain.sql("VACUUM $t")
    plain.sql("ALTER TABLE $t RENAME TO renamed")
    plain.sql("DROP TABLE renamed")
    cluster.run("restore", tmp_path, "--table", plain.table)
    assert plain.counts() == {2: 1}
    copy = ["restore", str(tmp_path), "--table", faulty.table, "--as"]
    assert "--finalize" in cluster.run(*copy, "refused", check=False).stderr
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        faulty.sql("""CALL erase('homes', '{"id": 1}')""")
    cluster.run("backup", cluster.directory / "mixed")
    faulty.send([record(3, 1) | {"kw": "none"}])
    assert faulty.sql("SELECT DISTINCT meter, aside_cause LIKE '%meter%' FROM $t_aside") == [(None, False)]

    start_this_release(1, 2)
    assert "nothing shows whose" in run_previous(*copy, "earlier", check=False)
    upgrade(cluster)
    cluster.run(*copy, "later", "--doubtful-rows=erase")
    assert faulty.counts("later") == {2: 1}
    assert faulty.sql("SELECT aside_raw FROM later_aside") == [(None,)]
