"""A file that cannot be opened may be sound, and must still be there once it can."""

import os
import time
from collections.abc import Callable
from contextlib import suppress

import pytest

from harness.cluster import Cluster
from harness.erasure import Customers, record


@pytest.mark.slow
@pytest.mark.parametrize("name", ["tables/1/clock", "catalog-replica"])
def test_a_cluster_is_whole_once_its_files_can_be_opened_again(make_cluster: Callable[..., Cluster],
                                                               name: str) -> None:
    cluster = make_cluster(arguments=["--scrub-every", 2])  # Files are written anew that often.
    cluster.form()
    customers = Customers(cluster[0])
    customers.view("total", "count(*) AS n")
    customers.send([record(1, 0)])
    customers.seal(600)
    cluster.await_health()
    for node in cluster.nodes:
        node.await_log_release()
    for node in cluster.nodes:
        node.kill()

    files = [node.data / name for node in cluster.nodes if (node.data / name).exists()]
    for file in files:
        file.chmod(0)
    for node in cluster.nodes:
        if os.geteuid() == 0:
            node.launcher += ["--bounding-set", "-dac_override,-dac_read_search"]
        with suppress(AssertionError):  # It may refuse to start.
            node.start()
    time.sleep(4)
    for node in cluster.nodes:
        node.kill()
    for file in files:
        file.chmod(0o600)
    for node in cluster.nodes:
        node.start()

    cluster.run("status", "--wait", 15)
    assert customers.sql("SELECT n, window_status FROM $t_total") == [(1, "final")]
