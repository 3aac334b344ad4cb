"""Neither the commands nor the backups of earlier releases bring erased keys back."""

import subprocess
import tarfile
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.erasure import Customers, previous_release, record, upgrade
from harness.programs import PREVIOUS


def test_its_commands_bring_no_erased_key_back(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = previous_release(make_cluster())
    customers = Customers(cluster[0])
    customers.send([record(1, 0), record(2, 0)])
    cluster.run("backup", tmp_path)
    upgrade(cluster)
    customers.erase(1)
    customers.sql("DROP TABLE $t")
    Customers(cluster[0])
    for command in "restore", "backup":
        refused = subprocess.run([PREVIOUS, command, tmp_path, "--cluster", cluster.addresses],
                                 capture_output=True, text=True, timeout=120)
        assert refused.returncode != 0 and "what was erased" in refused.stderr, command
    cluster.run("restore", tmp_path)
    assert customers.counts() == {2: 1}


def test_a_backup_of_0_4_loses_its_erased_invalid_rows(cluster: Cluster, tmp_path: Path) -> None:
    """Its table has four partitions, and the invalid rows `ann,soon 0` to `bob,soon 5`."""
    with tarfile.open(Path(__file__).with_name("invalid-rows-0.4.0.tar.xz")) as archive:
        archive.extractall(tmp_path)
    counts = "SELECT left(aside_raw, 3), count(*) FROM t_aside GROUP BY 1 ORDER BY 1"
    cluster.run("restore", tmp_path / "backup")
    assert cluster[0].sql(counts) == [("ann", 6), ("bob", 6)]
    cluster[0].sql("""CALL erase('t', '{"meter": "ann"}')""")
    cluster[0].sql("DROP TABLE t")
    cluster.run("restore", tmp_path / "backup")
    assert cluster[0].sql(counts) == [("bob", 6)]
