"""The previous release's commands still work with new nodes."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.erasure import Customers, previous_release, record, upgrade
from harness.programs import PREVIOUS


def test_its_restore_brings_no_erased_key_back(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = previous_release(make_cluster())
    customers = Customers(cluster[0])
    customers.send([record(1, 0), record(2, 0)])
    cluster.run("backup", tmp_path)
    upgrade(cluster)
    customers.erase(1)
    customers.sql("DROP TABLE $t")
    refused = subprocess.run([PREVIOUS, "restore", tmp_path, "--cluster", cluster.addresses],
                             capture_output=True, text=True, timeout=120)
    assert refused.returncode != 0 and "what was erased" in refused.stderr
    cluster.run("restore", tmp_path)
    assert customers.counts() == {2: 1}
