"""What follows when the catalog may have lost its last changes."""

import re
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, StrictMeters
from harness.shims import form_with_shims, set_shims


def tables(node: Node) -> list[tuple[Any, ...]]:
    return node.sql("SELECT table_name FROM millrace.tables ORDER BY 1")


@pytest.mark.slow
def test_nothing_expires_until_a_retention_that_may_be_stale_is_set_again(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    survivor = cluster[2]
    create = """CREATE TABLE {} (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1, retention = '3 seconds')"""
    survivor.sql(create.format("t"))
    survivor.sql("INSERT INTO t SELECT generate_series(1, 100), now() + '5 minutes'")
    cluster.await_health()
    survivor.kill()
    cluster[0].sql("ALTER TABLE t SET (retention = '7 days')")
    for node in cluster.nodes[:2]:
        node.wipe()
    set_shims(cluster.nodes, "clock_shift_s", 420)
    survivor.start()
    said = cluster.recover().stdout
    for node in cluster.nodes[:2]:
        node.start()
    cluster.await_health()

    survivor.sql(create.format("later"))
    survivor.sql("INSERT INTO later VALUES (1, now() + '2 seconds')")
    eventually(lambda: survivor.sql("SELECT count(*) FROM later") == [(0,)])
    assert survivor.sql("SELECT count(*) FROM t") == [(100,)]
    assert "a REVOKE" in said and "is run on each: table t." in said

    survivor.sql("ALTER TABLE t ADD COLUMN volts int, SET (lateness = '1 minute')")
    cluster.restart()
    eventually(lambda: "or an accepted loss" in cluster.run("status", check=False).stdout)
    survivor.sql("ALTER TABLE t SET (retention = '3 seconds')")
    eventually(lambda: survivor.sql("SELECT count(*) FROM t") == [(0,)])


def test_a_clock_on_old_disks_deletes_nothing_before_the_catalog_answers(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    form_with_shims(cluster)
    status = cluster.run("status", "--wait", 120).stdout
    keepers = [node for node in cluster.nodes if re.search(rf"{node.address} +- +up +1 ", status)]
    holders = [node for node in cluster.nodes if node not in keepers]
    for table in (f"t{number}" for number in range(12)):
        holders[0].sql(f"""CREATE TABLE {table} (id int, ts timestamptz, PRIMARY KEY (id, ts))
                           WITH (event_time = 'ts', partitions = 1, retention = '3 seconds')""")
        held = holders[0].sql(f"SELECT node FROM millrace.replicas WHERE table_name = '{table}'")
        if set(held) == {(node.address,) for node in holders}:
            break
    else:
        pytest.fail("every table is on the catalog's nodes")
    holders[0].sql(f"INSERT INTO {table} SELECT generate_series(1, 100), now() + '5 minutes'")
    cluster.await_health()
    for node in holders:
        node.change_machine()
    cluster.restart()
    keepers[0].sql(f"ALTER TABLE {table} SET (retention = '7 days')")
    for node in cluster.nodes:
        node.kill()
    set_shims(cluster.nodes, "clock_shift_s", 420)
    for node in holders:
        node.return_to_old_machine()
        node.start()

    def count() -> Any:
        return holders[0].http("/v1/sql", f"SELECT count(*) FROM {table}").json().get("rows")

    eventually(lambda: count() == [[0]]
               or "held back by the catalog" in cluster.run("status", check=False).stdout)
    for node in keepers:
        node.start()
    assert eventually(count) == [[100]]


def test_the_catalog_keeps_what_any_running_node_knows(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(4)
    cluster.form()
    status = cluster.run("status", "--wait", 120).stdout
    keepers = [node for node in cluster.nodes if re.search(rf"{node.address} +- +up +1 ", status)]
    *destroyed, survivor = keepers
    [other] = (node for node in cluster.nodes if node not in keepers)
    survivor.kill()
    other.sql("CREATE TABLE known (n int); INSERT INTO known VALUES (7)")
    for node in destroyed:
        node.wipe()
    survivor.start()
    cluster.recover()
    assert survivor.sql("SELECT n FROM known") == [(7,)]


def test_a_rollup_has_its_own_doubt_which_a_restore_keeps(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    meters = Meters(cluster[2])
    alter = f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = '1 day')"
    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '1 day'); {alter}")
    cluster.await_health()
    for node in cluster.nodes[:2]:
        node.wipe()
    cluster.recover()
    cluster[1].start()

    def doubts(where: Cluster = cluster) -> int:
        return where.run("status", check=False).stdout.count("or an accepted loss")

    eventually(lambda: doubts() == 2)
    cluster.run("backup", tmp_path / "backup")
    target = make_cluster()
    target.form()
    target.run("restore", tmp_path / "backup")
    eventually(lambda: doubts(target) == 2, 20)

    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '2 days')")
    eventually(lambda: doubts() == 1)
    meters.node.sql(alter)
    eventually(lambda: doubts() == 0)


def test_retention_is_in_doubt_too_when_the_catalog_is_recovered_on_empty_nodes(cluster: Cluster) -> None:
    meters = Meters(cluster[2], ", retention = '1 day'", view=False)
    cluster.await_health()
    for node in cluster.nodes[:2]:
        node.wipe()
    for node in cluster.nodes[:2]:
        node.start()
    eventually(lambda: f"is run on each: table {meters.table}." in cluster.recover().stdout, 20)


@pytest.mark.parametrize("others_run", [False, True])
def test_keepers_whose_disks_are_old_do_not_split_the_catalog(make_cluster: Callable[..., Cluster],
                                                              tmp_path: Path, others_run: bool) -> None:
    cluster = make_cluster(4)
    cluster.form()
    status = cluster.run("status", "--wait", 120).stdout
    keepers = [node for node in cluster.nodes if re.search(rf"{node.address} +- +up +1 ", status)]
    old, empty, behind = keepers
    [other] = (node for node in cluster.nodes if node not in keepers)
    kept = StrictMeters(other, ", retention = '1 day'", view=False)
    old.kill()
    shutil.copytree(old.data, tmp_path / "old")
    old.start()
    cluster.await_health()
    behind.kill()
    older = StrictMeters(other, view=False)
    for node in [] if others_run else [other]:
        node.kill()
    for node in old, empty:
        node.wipe()
    shutil.move(tmp_path / "old", old.data)
    for node in keepers:
        node.start()

    eventually(lambda: behind.http("/v1/sql", "CREATE TABLE IF NOT EXISTS begun (n int)").status == 200)
    behind.sql("CREATE TABLE newer (n int); INSERT INTO newer VALUES (7)")
    for node in [] if others_run else [other]:
        node.start()
        eventually(node.has_stopped)
        eventually(lambda: any(each.metric("millrace_raft_losses_unaccepted_total") for each in keepers))
        node.rejoin()
        assert (node.data / "set-aside-1/catalog").exists()
    eventually(lambda: other.http("/v1/sql", "SELECT n FROM newer").json().get("rows") == [[7]])
    eventually(lambda: f"table {kept.table}." in cluster.recover(check=False).stdout)
    for node in cluster.nodes:
        assert tables(node) == tables(behind) and ((older.table,) in tables(node)) == others_run
