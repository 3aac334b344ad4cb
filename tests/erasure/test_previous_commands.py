"""The previous release's commands still work with new nodes."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.erasure import Customers, previous_release, record, upgrade
from harness.known import known_issue, where_it_shows
from harness.programs import PREVIOUS


@known_issue("restores-2: the restore command of 0.5.0 applies none of the cluster's own erasures")
def test_its_restore_brings_no_erased_key_back(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = previous_release(make_cluster())
    customers = Customers(cluster[0])
    customers.send([record(1, 0), record(2, 0)])
    cluster.run("backup", tmp_path)
    upgrade(cluster)
    customers.erase(1)
    customers.sql("DROP TABLE $t")
    subprocess.run([PREVIOUS, "restore", tmp_path, "--cluster", cluster.addresses], check=True, timeout=120)
    counts = customers.counts()
    with where_it_shows():
        assert counts == {2: 1}
