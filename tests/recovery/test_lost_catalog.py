"""After `millrace recover` has lost the catalog's last changes, nodes that still have them come back."""

import re
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, at, reading
from harness.shims import form_with_shims, set_shims


def tables(node: Node) -> list[tuple[Any, ...]]:
    return node.sql("SELECT table_name FROM millrace.tables ORDER BY 1")


def carry_on_without_two(cluster: Cluster) -> None:
    """Node 2 is down, and becomes the survivor. Node 1 comes back empty, and node 0 keeps its disk."""
    cluster[0].kill()
    cluster[1].wipe()
    cluster[2].start()
    cluster.run("recover", "--accept-loss")
    cluster[2].sql("CREATE TABLE resumed (n int); COMMIT; DROP TABLE resumed")
    version = cluster[2].metric("millrace_catalog_version")
    cluster[1].start()
    # A new table needs the catalog to know the new disk.
    eventually(lambda: cluster[2].metric("millrace_catalog_version") > version)


def take_back(cluster: Cluster) -> None:
    def is_healthy() -> bool:
        cluster.run("recover", "--accept-loss", check=False)
        return cluster.run("status", "--wait", 5, check=False).returncode == 0

    eventually(is_healthy, 120)


def stopped_copies(cluster: Cluster) -> list[int]:
    """Of each partition that has any, as `recover` reports them."""
    report = cluster.run("recover", check=False).stdout
    return [len(nodes.split(" and "))
            for nodes in re.findall(r"partition \d+ of \w+ has gone on without .* kept on (.*)", report)]


def test_a_lost_table_is_not_taken_for_a_later_one(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, ["--scrub-every", 2])   # So that records soon leave the log for files.
    cluster.form()
    cluster.await_health()
    cluster[2].kill()
    older = Meters(cluster[0], view=False)
    older.save(*(reading(meter, 1) for meter in range(100)))
    manifest = eventually(lambda: list(cluster[0].data.glob("tables/*/*/manifest")), 20)[0]
    carry_on_without_two(cluster)
    newer = Meters(cluster[2], view=False)
    newer.save(*(reading(meter, 1) for meter in range(1000, 1200)))

    cluster[0].start()
    eventually(lambda: f"table {older.table} that the catalog has lost"
               in cluster.run("status", check=False).stdout, 20)
    cluster[0].restart()
    assert f"has lost: {older.table}" in cluster.run("recover", check=False).stdout
    assert manifest.exists()

    take_back(cluster)
    for node in cluster.nodes:
        assert tables(node) == [(newer.table,)]
        assert node.sql(f"SELECT count(*), min(meter) FROM {newer.table}") == [(200, 1000)]
    eventually(lambda: not manifest.exists())


def test_a_column_that_the_catalog_lost_is_added_again(cluster: Cluster) -> None:
    meters = Meters(cluster[0], view=False)
    meters.save(reading(1, 1))
    cluster.await_health()
    cluster[2].kill()
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN volts int")
    meters.save(reading(2, 1, volts=230))
    carry_on_without_two(cluster)

    cluster[0].start()
    take_back(cluster)
    meters.save(reading(3, 1, volts=110))
    for node in cluster.nodes:
        assert node.sql(f"SELECT meter, volts FROM {meters.table} ORDER BY 1") == [(1, None), (3, 110)]


@pytest.mark.parametrize("lost, kept", [("7 days", "7 days"), ("2 hours", "1 day")])
def test_a_retention_that_the_catalog_lost_is_set_again_if_it_is_longer(cluster: Cluster, lost: str,
                                                                        kept: str) -> None:
    meters = Meters(cluster[0], ", retention = '1 day'", view=False)
    cluster.await_health()
    cluster[2].kill()
    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '{lost}')")
    carry_on_without_two(cluster)

    cluster[0].start()
    take_back(cluster)
    eventually(lambda: cluster[2].sql(f"SELECT retention = '{kept}' FROM millrace.tables") == [(True,)], 20)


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
    said = cluster.run("recover", "--accept-loss").stdout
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
    eventually(lambda: "held back by an accepted loss" in cluster.run("status", check=False).stdout)
    survivor.sql("ALTER TABLE t SET (retention = '3 seconds')")
    eventually(lambda: survivor.sql("SELECT count(*) FROM t") == [(0,)])


def test_a_clock_that_empty_nodes_resume_deletes_nothing_before_the_catalog_answers(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    form_with_shims(cluster)
    cluster.await_health()
    status = cluster.run("status").stdout
    keepers = [node for node in cluster.nodes if re.search(rf"{node.address} +- +up +1 ", status)]
    survivor, *wiped = holders = [node for node in cluster.nodes if node not in keepers]
    for table in (f"t{number}" for number in range(12)):
        survivor.sql(f"""CREATE TABLE {table} (id int, ts timestamptz, PRIMARY KEY (id, ts))
                         WITH (event_time = 'ts', partitions = 1, retention = '3 seconds')""")
        held = survivor.sql(f"SELECT node FROM millrace.replicas WHERE table_name = '{table}'")
        if set(held) == {(node.address,) for node in holders}:
            break
    else:
        pytest.fail("every table is on the catalog's nodes")
    survivor.sql(f"INSERT INTO {table} SELECT generate_series(1, 100), now() + '5 minutes'")
    cluster.await_health()
    cluster.restart()   # So that the survivor surely has the records.
    survivor.kill()
    keepers[0].sql(f"ALTER TABLE {table} SET (retention = '7 days')")
    for node in cluster.nodes:
        node.wipe() if node in wiped else node.kill()
    set_shims(cluster.nodes, "clock_shift_s", 420)
    for node in holders:
        node.start()

    def count() -> Any:
        reply = survivor.http("/v1/sql", f"SELECT count(*) FROM {table}")
        return reply.json()["rows"] if reply.status == 200 else None

    eventually(lambda: count() == [[0]]
               or "held back by the catalog" in cluster.run("status", check=False).stdout)
    for node in keepers:
        node.start()
    assert eventually(count) == [[100]]


def test_the_catalog_keeps_what_any_running_node_knows(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(4)
    cluster.form()
    cluster.await_health()
    status = cluster.run("status").stdout
    keepers = [node for node in cluster.nodes if re.search(rf"{node.address} +- +up +1 ", status)]
    *destroyed, survivor = keepers
    [other] = (node for node in cluster.nodes if node not in keepers)
    survivor.kill()
    other.sql("CREATE TABLE known (n int); INSERT INTO known VALUES (7)")
    for node in destroyed:
        node.wipe()
    survivor.start()
    cluster.run("recover", "--accept-loss")
    assert survivor.sql("SELECT n FROM known") == [(7,)]


def test_a_rollup_has_its_own_doubt_which_a_restore_keeps(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    meters = Meters(cluster[2])
    alter = f"ALTER MATERIALIZED VIEW {meters.view} SET (retention = '1 day')"
    meters.node.sql(f"ALTER TABLE {meters.table} SET (retention = '1 day'); {alter}")
    cluster.await_health()
    cluster[2].kill()
    carry_on_without_two(cluster)

    def doubts(where: Cluster = cluster) -> int:
        return where.run("status", check=False).stdout.count("held back by an accepted loss")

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


def test_retention_is_in_doubt_too_when_empty_nodes_resume_the_catalog(cluster: Cluster) -> None:
    meters = Meters(cluster[2], ", retention = '1 day'", view=False)
    cluster.await_health()
    for node in cluster.nodes[:2]:
        node.wipe()
    cluster.restart()
    eventually(lambda: f"is run on each: table {meters.table}." in cluster.run("recover").stdout, 20)


@pytest.mark.parametrize("others_run", [False, True])
def test_keepers_whose_disks_are_old_do_not_split_the_catalog(make_cluster: Callable[..., Cluster],
                                                              tmp_path: Path, others_run: bool) -> None:
    cluster = make_cluster(4)
    cluster.form()
    cluster.await_health()
    status = cluster.run("status").stdout
    keepers = [node for node in cluster.nodes if re.search(rf"{node.address} +- +up +1 ", status)]
    old, empty, behind = keepers
    [other] = (node for node in cluster.nodes if node not in keepers)
    kept = Meters(other, ", retention = '1 day'", view=False)
    old.kill()
    shutil.copytree(old.data, tmp_path / "old")
    old.start()
    cluster.await_health()
    behind.kill()
    older = Meters(other, view=False)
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
    eventually(lambda: other.http("/v1/sql", "SELECT n FROM newer").json().get("rows") == [[7]])
    eventually(lambda: f"table {kept.table}." in cluster.run("recover", "--accept-loss", check=False).stdout)
    for node in cluster.nodes:
        assert tables(node) == tables(behind) and ((older.table,) in tables(node)) == others_run


@pytest.mark.parametrize("founders_left, twist", [
    (False, None), (True, None), (True, "survivor removed"), (True, "others reboot meanwhile"),
    (True, "others write meanwhile"), (True, "others write and still move meanwhile")])
def test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back(
        make_cluster: Callable[..., Cluster], founders_left: bool, twist: str | None) -> None:
    cluster = make_cluster(3, ["--replace-after", 4] if founders_left else [])
    cluster.form()
    meters = Meters(cluster[2], view=False, partitions=6)
    meters.save(*(reading(meter, 1) for meter in range(60)))
    cluster.restart()   # So that the survivor surely has the records.
    *wiped, survivor = cluster.nodes
    survivor.kill()
    newcomers = [cluster.add_node() for _ in range(3)]
    meters.node = newcomers[0]
    names = ", ".join(f"'{node.address}'" for node in newcomers)
    leading = f"SELECT 1 FROM millrace.replicas WHERE node IN ({names}) AND role = 'leader'"
    eventually(lambda: wiped[0].http("/v1/sql", leading).json().get("rows"))
    for node in wiped if founders_left else []:
        eventually(lambda: cluster.run("drain", node.address, "--remove", check=False).returncode == 0)
    if twist == "survivor removed":
        eventually(lambda: cluster.run("drain", survivor.address, "--remove", check=False).returncode == 0)
    if twist and twist.endswith("meanwhile"):   # After the reboot, a group would wait for the survivor.
        cluster.await_health()
    meters.save(*(reading(meter, 2) for meter in range(60)))
    for node in cluster.nodes:
        node.wipe() if node in wiped else node.kill()

    survivor.start()
    meters.node = survivor
    cluster.run("recover", "--accept-loss")
    meters.save(*(reading(meter, 3) for meter in range(60)))
    recovered = [survivor]
    if twist == "others write meanwhile":   # A replica that no leader calls learns of the loss from a floor.
        recovered += [cluster.add_node() for _ in wiped]
        cluster.await_health()
    if twist and twist.endswith("meanwhile"):
        for node in recovered:
            node.kill()
        for node in newcomers:
            node.forget_witness()
    for node in newcomers:
        node.start()
    if twist and twist.endswith("meanwhile"):   # Which gives their catalog the later version.
        eventually(lambda: newcomers[0].http("/v1/sql", "CREATE TABLE IF NOT EXISTS a (n int)").status == 200)
        if twist.startswith("others write"):
            meters.node = newcomers[0]
            meters.save(*(reading(meter, 4) for meter in range(60)))
        newcomers.append(cluster.add_node())   # Its moves leave floors past the survivor's logs.
        placed = f"SELECT 1 FROM millrace.replicas WHERE node = '{newcomers[-1].address}' AND role = 'leader'"
        eventually(lambda: newcomers[0].http("/v1/sql", placed).json().get("rows"))
        if twist == "others write meanwhile":
            cluster.await_health()
        for node in recovered:
            node.start()
        eventually(lambda: any(node.metric("millrace_replicas_diverged") for node in newcomers))
        eventually(lambda: survivor.http("/v1/sql", "CREATE TABLE IF NOT EXISTS b (n int)").status == 200)
    if twist == "others write meanwhile":   # Every partition has records that the survivor lacks.
        eventually(lambda: stopped_copies(cluster) == [3] * 6)
    if twist == "others write and still move meanwhile":   # One that was moving has a fourth copy.
        eventually(lambda: [copies in (3, 4) for copies in stopped_copies(cluster)] == [True] * 6)

    def has_settled() -> bool:
        cluster.run("recover", "--accept-loss", check=False)
        replies = [node.http("/v1/sql", f"SELECT count(*) FROM {meters.table} WHERE ts = '{at(3)}'")
                   for node in (survivor, *newcomers)]
        return (all(reply.status == 200 and reply.json()["rows"] == [[60]] for reply in replies)
                and any(node.metric("millrace_raft_divergences_total") for node in newcomers)
                and not any(node.metric("millrace_replicas_diverged") for node in newcomers))

    eventually(has_settled)
    assert survivor.metric("millrace_raft_divergences_total") == 0


def test_a_stopped_replica_is_not_discarded_if_it_is_the_last(cluster: Cluster) -> None:
    given_up, wiped, survivor = cluster.nodes
    meters = Meters(given_up, view=False, partitions=2)
    meters.save(*(reading(meter, 1) for meter in range(60)))
    cluster.await_health()
    survivor.kill()
    meters.save(*(reading(meter, 2) for meter in range(60)))
    carry_on_without_two(cluster)
    given_up.start()
    eventually(lambda: len(stopped_copies(cluster)) == 2)
    for node in wiped, survivor:
        node.wipe()

    refused = cluster.run("recover", "--accept-loss", check=False)
    assert refused.returncode == 1 and f"partition 0 of {meters.table} has stopped on" in refused.stdout
    assert "group 1.0 is rebuilt" not in given_up.log.read_text()
    given_up.restart()
    eventually(lambda: cluster.run("recover", "--accept-loss", check=False).returncode == 0, 120)
    assert meters.count() == 120


@pytest.mark.xfail(reason="tail-1: a node that has met the survivor keeps its catalog", strict=False)
def test_a_lost_table_comes_back_once_the_survivor_is_gone(cluster: Cluster) -> None:
    given_up, wiped, survivor = cluster.nodes
    cluster.await_health()
    survivor.kill()
    meters = Meters(given_up, view=False, partitions=1)
    meters.save(reading(1, 1))
    carry_on_without_two(cluster)
    given_up.start()
    eventually(lambda: "that the catalog has lost" in cluster.run("status", check=False).stdout)
    for node in wiped, survivor:
        node.wipe()
    given_up.restart()
    cluster.run("recover", "--accept-loss", check=False)
    assert meters.count() == 1


def test_stopped_replicas_are_not_discarded_for_a_stale_one(cluster: Cluster) -> None:
    meters = Meters(cluster[1], view=False, partitions=1)
    meters.save(reading(1, 1))
    survivor, *others = cluster.nodes
    stale = cluster.add_node()
    eventually(lambda: survivor.sql("SELECT count(*) FROM millrace.nodes") == [(4,)])
    cluster.restart()   # So that the survivor surely has the record, and knows that node.
    survivor.kill()
    eventually(lambda: cluster.run("drain", survivor.address, "--remove", check=False).returncode == 0)
    cluster.await_health()
    stale.kill()
    meters.save(reading(2, 1))
    for node in others:
        node.kill()
    survivor.start()
    cluster.run("recover", "--accept-loss")
    for node in others:
        node.start()
    eventually(lambda: stopped_copies(cluster) == [2])
    survivor.wipe()
    stale.start()
    eventually(lambda: stale.metric("millrace_catalog_version"))

    cluster.run("recover", "--accept-loss", check=False)
    assert not any("group 1.0 is rebuilt" in node.log.read_text() for node in others)


def test_a_node_that_was_given_up_and_replaced_keeps_its_records(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, ["--scrub-every", 2])   # So that records soon leave the log for files.
    cluster.form()
    given_up, wiped, survivor = cluster.nodes
    meters = Meters(given_up, partitions=2)
    meters.save(*(reading(meter, 1) for meter in range(60)))
    cluster.restart()   # So that the survivor surely has the records.
    survivor.kill()
    meters.save(*(reading(meter, 2) for meter in range(60)))

    def stored() -> int:
        return len(list(given_up.data.glob("tables/*/[01]/manifest")))

    eventually(lambda: stored() == 2)
    carry_on_without_two(cluster)
    cluster.add_node()
    eventually(lambda: len(survivor.sql("SELECT 1 FROM millrace.nodes")) == 4)
    cluster.run("drain", given_up.address)

    for _ in range(2):
        given_up.restart()
        eventually(lambda: stopped_copies(cluster) == [1, 1] or stored() < 2)
        assert stored() == 2
    meters.node = survivor
    meters.save(reading(1, 3))

    take_back(cluster)
    eventually(lambda: stored() == 0)
    assert meters.count() == 61
    cluster.run("drain", given_up.address, "--remove")


@pytest.mark.xfail(reason="recovery-9: the side that was recovered goes on, whichever it is",
                   raises=pytest.fail.Exception, strict=True)
def test_recovering_a_removed_node_leaves_its_cluster_alone(cluster: Cluster) -> None:
    removed, *rest = cluster.nodes
    meters = Meters(rest[0], view=False, partitions=1)
    meters.save(reading(1, 1))
    cluster.restart()   # So that it surely has the record.
    removed.kill()
    rest.append(cluster.add_node())
    eventually(lambda: len(rest[0].sql("SELECT 1 FROM millrace.nodes")) == 4)
    cluster.run("drain", removed.address, "--remove")
    meters.save(reading(1, 2))
    for node in rest:
        node.kill()
    removed.start()
    cluster.run("recover", "--accept-loss")
    for node in rest:
        node.start()

    def count(node: Node) -> Any:
        return node.http("/v1/sql", f"SELECT count(*) FROM {meters.table}").json().get("rows")

    def agreed_count() -> Any:
        own = count(removed)
        return own if own == count(rest[0]) else None

    if eventually(agreed_count) != [[2]]:
        pytest.fail("the cluster has gone back to what the removed node had")


@pytest.mark.xfail(reason="after-2: the catalog keeps no floor from before a loss",
                   raises=pytest.fail.Exception, strict=True)
def test_a_node_that_was_replaced_before_a_loss_returns_quietly(cluster: Cluster) -> None:
    replaced, survivor, wiped = cluster.nodes
    meters = Meters(survivor, view=False, partitions=1)
    meters.save(reading(1, 1))
    cluster.restart()   # So that all surely have the record.
    replaced.kill()
    newcomer = cluster.add_node()
    eventually(lambda: len(survivor.sql("SELECT 1 FROM millrace.nodes")) == 4)
    cluster.run("drain", replaced.address)
    for node in wiped, newcomer:
        node.wipe()
    cluster.run("recover", "--accept-loss")
    for node in wiped, newcomer:
        node.start()
    cluster.await_health()

    replaced.start()
    eventually(lambda: stopped_copies(cluster) or cluster.run("status", check=False).returncode == 0)
    assert meters.count() == 1
    if stopped_copies(cluster):
        pytest.fail("it is said to hold writes that are lost")
