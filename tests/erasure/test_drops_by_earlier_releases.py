"""A restore brings back no erased key of a table that was dropped before the upgrade was finalized."""

import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.erasure import Customers, meter, previous_release, record, release_0_5_0, upgrade
from harness.postgres import ask

pytestmark = pytest.mark.slow


def test_a_restore_asks_about_a_table_that_0_5_0_dropped(make_cluster: Callable[..., Cluster],
                                                         tmp_path: Path) -> None:
    cluster = release_0_5_0(make_cluster())
    dropped, kept = Customers(cluster[0]), Customers(cluster[0])
    for customers in dropped, kept:
        customers.send([record(1, 0), record(2, 0)])
    cluster.run("backup", tmp_path)
    for customers in dropped, kept:
        customers.erase(1)
    dropped.sql("DROP TABLE $t")
    upgrade(cluster)
    kept.sql("DROP TABLE $t")

    cluster.run("restore", tmp_path, "--table", kept.table)
    assert kept.counts() == {2: 1}
    refused = cluster.run("restore", tmp_path, "--table", dropped.table, check=False)
    assert refused.returncode == 1 and "perhaps by release 0.5.0" in refused.stderr
    cluster.run("restore", tmp_path, "--table", dropped.table, "--accept-missing-erasures")
    assert dropped.counts() == {1: 1, 2: 1}


@pytest.mark.parametrize("has_old_leader", [False, True])
def test_an_erasure_that_meets_a_drop_fails_or_is_restored(make_cluster: Callable[..., Cluster],
                                                           tmp_path: Path, has_old_leader: bool) -> None:
    """The statement's other table has no majority, which holds up the drop after it has the receipts."""
    cluster = previous_release(make_cluster(6, ["--memory", "400MiB"]))
    keepers = re.findall(r"(\S+) +- +up +1 ", cluster.run("status", "--wait", 120).stdout)
    eraser, *silent = (node for node in cluster.nodes if node.address not in keepers)
    for node in [eraser] if has_old_leader else cluster.nodes:
        node.program = None
    cluster.restart()

    def table_with(silent_replicas: int) -> Customers:
        for _ in range(100):
            made = Customers(eraser, "partitions = 1")
            holders = made.sql("SELECT node FROM millrace.replicas "
                               "WHERE table_name = '$t' AND partition_id = 0")
            if len(holders) == 3 and sum((node.address,) in holders for node in silent) == silent_replicas:
                return made
        raise AssertionError("no table was placed so")

    customers, stuck = table_with(0), table_with(2)
    customers.send([record(1, 0), record(2, 0)])
    cluster.run("backup", tmp_path)
    with eraser.connect() as erasing, eraser.connect() as dropper, ThreadPoolExecutor() as pool:
        for node in silent:
            node.pause()
        dropping = pool.submit(ask, dropper, f"DROP TABLE {customers.table}, {stuck.table}")
        time.sleep(1 if has_old_leader else 6.5)   # A leader of this release collects them again after 5 s.
        error = ask(erasing, f"""CALL erase('{customers.table}', '{{"meter": "{meter(1)}"}}')""").error
        for node in silent:
            node.resume()
        assert dropping.result().error in (None, "57P03")
    assert error in (None, "42P01", "57P03")
    cluster.await_health()
    eraser.sql(f"DROP TABLE IF EXISTS {customers.table}")
    cluster.run("restore", tmp_path, "--table", customers.table)
    assert error or customers.counts() == {2: 1}
    assert error or not has_old_leader
