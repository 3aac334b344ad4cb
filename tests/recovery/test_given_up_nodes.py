"""Nodes that `millrace recover` has given up come back with their data, and meet their successor."""

import shutil
import subprocess
from collections.abc import Callable
from typing import Any

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, Node, eventually, millrace
from harness.meters import Meters, at, ndjson, reading


def meters_in(node: Node, meters: Meters) -> list[int]:
    def ask() -> Any:
        reply = node.http("/v1/sql", f"SELECT meter FROM {meters.table} ORDER BY 1")
        return reply.status == 200 and reply.json()

    return [meter for meter, in eventually(ask)["rows"]]


def save_everywhere(cluster: Cluster) -> Meters:
    meters = Meters(cluster[0], view=False, partitions=2)
    meters.save(reading(0, 1))
    cluster.restart()   # So that all surely have the record.
    return meters


def recover_on(survivors: list[Node], given_up: list[Node]) -> None:
    millrace("recover", "--cluster", ",".join(node.address for node in survivors), "--accept-loss",
             "--give-up", ",".join(node.address for node in given_up))


def lose_two(cluster: Cluster) -> tuple[Meters, Meters]:
    """Nodes 0 and 1 have meter 1 and a second table, and are down. Node 2 is recovered without those."""
    meters = save_everywhere(cluster)
    cluster[2].kill()
    meters.save(reading(1, 1))
    lost = Meters(cluster[0], view=False, partitions=1)
    lost.save(reading(7, 1))
    for node in cluster.nodes[:2]:
        node.kill()
    cluster[2].start()
    cluster.recover()
    meters.node = cluster[2]
    return meters, lost


@pytest.mark.slow
def test_they_stop_for_good_and_rejoin_empty_with_their_data_set_aside(cluster: Cluster) -> None:
    meters, lost = lose_two(cluster)
    *given_up, survivor = cluster.nodes
    for node in given_up:
        node.start()
    for node in given_up:
        eventually(node.has_stopped)
        reply = node.http("/v1/sql", f"SELECT * FROM {meters.table}")
        assert reply.status == 503 and b"has been recovered without it" in reply.body
    assert "given up" in cluster.run("status").stdout

    survivor.kill()   # They remember it by themselves, and are a majority.
    for node in given_up:
        node.rejoin()
        assert node.has_stopped() and not list(node.data.glob("set-aside*"))
    survivor.start()
    for node in given_up:
        node.rejoin()
    cluster.await_health()
    meters.save(reading(2, 1))
    for node in cluster.nodes:
        assert meters_in(node, meters) == [0, 2]
    given_up[0].rejoin()
    assert [path.name for path in given_up[0].data.glob("set-aside*")] == ["set-aside-1"]

    # What was set aside is a whole data directory.
    for node in cluster.nodes:
        node.kill()
    shutil.move(given_up[0].data / "set-aside-1", cluster.directory / "kept")
    given_up[0].wipe()
    shutil.move(cluster.directory / "kept", given_up[0].data)
    given_up[0].start()
    cluster.recover()
    assert (meters_in(given_up[0], meters), meters_in(given_up[0], lost)) == ([0, 1], [7])


def test_one_that_is_started_with_rejoin_at_once_never_serves(cluster: Cluster) -> None:
    meters, _ = lose_two(cluster)
    cluster[0].rejoin()
    assert (cluster[0].data / "set-aside-1/log").exists()
    assert meters_in(cluster[0], meters) == [0]


def test_no_erasure_is_purged_while_a_node_has_data_set_aside(cluster: Cluster) -> None:
    meters, _ = lose_two(cluster)
    for node in cluster.nodes[:2]:
        node.rejoin()
    cluster.await_health()
    shutil.rmtree(cluster[1].data / "set-aside-1")
    meters.node.sql(f"""CALL erase('{meters.table}', '{{"meter": 0}}')""")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState,
                       match=f"delete set-aside-1 on {cluster[0].address}$"):
        meters.node.sql(f"VACUUM {meters.table}")
    state = "SELECT state, waiting_for FROM millrace.erasures"
    eventually(lambda: meters.node.sql(state) == [("purging", cluster[0].address)])
    shutil.rmtree(cluster[0].data / "set-aside-1")
    meters.node.sql(f"VACUUM {meters.table}")
    eventually(lambda: meters.node.sql(state) == [("purged", None)])


def test_what_they_acknowledge_out_of_the_survivors_reach_stays_theirs(cluster: Cluster) -> None:
    meters, _ = lose_two(cluster)
    *given_up, survivor = cluster.nodes
    survivor.kill()
    for node in given_up:
        node.start()
    meters.node = given_up[0]
    eventually(lambda: meters.send(reading(2, 1)).status == 200)
    survivor.start()
    assert 2 not in meters_in(survivor, meters)
    eventually(given_up[0].has_stopped)


def test_a_lost_table_comes_back_once_the_survivor_is_gone(cluster: Cluster) -> None:
    meters, lost = lose_two(cluster)
    cluster[0].start()
    eventually(cluster[0].has_stopped)
    cluster[2].wipe()
    cluster.recover()
    assert (meters_in(cluster[0], meters), meters_in(cluster[0], lost)) == ([0, 1], [7])


def test_recovering_them_makes_a_separate_cluster_whose_records_can_be_loaded_again(cluster: Cluster) -> None:
    meters, _ = lose_two(cluster)
    *given_up, survivor = cluster.nodes
    second = cluster.add_node("--join", survivor.address)
    meters.save(reading(2, 1))
    for node in given_up:
        node.start()
    for node in given_up:
        eventually(node.has_stopped)
    recover_on(given_up, [survivor])

    assert (meters_in(given_up[0], meters), meters_in(survivor, meters)) == ([0, 1], [0, 2])
    meters.save(*(reading(meter, 1) for meter in meters_in(given_up[0], meters)))
    assert (meters_in(given_up[1], meters), meters_in(second, meters)) == ([0, 1], [0, 1, 2])


@pytest.mark.parametrize("chosen", ["cluster", "removed node"])
def test_both_sides_stop_if_the_survivor_had_been_removed(cluster: Cluster, chosen: str) -> None:
    meters = save_everywhere(cluster)
    removed, *rest = cluster.nodes
    removed.kill()
    meters.node = rest[0]
    rest.append(cluster.add_node())
    eventually(lambda: len(rest[0].sql("SELECT 1 FROM millrace.nodes")) == 4)
    cluster.run("drain", removed.address, "--remove")
    meters.save(reading(1, 1))
    for node in rest:
        node.kill()
    removed.start()
    cluster.recover()
    for node in rest:
        node.start()
    for node in cluster.nodes:
        eventually(node.has_stopped)
    assert "two histories" in cluster.run("status").stdout

    kept, left = (rest, [removed]) if chosen == "cluster" else ([removed], rest)
    recover_on(kept, left)
    for node in left:
        node.rejoin()
    cluster.await_health()
    for node in cluster.nodes:
        assert meters_in(node, meters) == ([0, 1] if chosen == "cluster" else [0])


@pytest.mark.slow
def test_nodes_that_took_the_groups_over_unknown_to_the_survivor_stop_too(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, ["--replace-after", 4])
    cluster.form()
    meters = save_everywhere(cluster)
    *wiped, survivor = cluster.nodes
    survivor.kill()
    newcomers = [cluster.add_node() for _ in range(3)]
    eventually(lambda: len(wiped[0].sql("SELECT 1 FROM millrace.nodes")) == 6)
    for node in wiped:
        eventually(lambda: cluster.run("drain", node.address, "--remove", check=False).returncode == 0)
    meters.node = newcomers[0]
    meters.save(reading(1, 1))
    for node in cluster.nodes:
        node.wipe() if node in wiped else node.kill()

    survivor.start()
    recover_on([survivor], wiped)
    for node in newcomers:
        node.forget_witness()   # Which gives their catalog the later version.
        node.start()
    for node in newcomers:
        eventually(node.has_stopped)
    assert meters_in(survivor, meters) == [0]
    for node in newcomers:
        node.rejoin()
    cluster.await_health()
    assert meters_in(newcomers[0], meters) == [0]


def test_a_node_that_was_replaced_before_the_loss_rejoins_like_any_other(cluster: Cluster) -> None:
    meters = save_everywhere(cluster)
    replaced, survivor, wiped = cluster.nodes
    replaced.kill()
    newcomer = cluster.add_node()
    eventually(lambda: len(survivor.sql("SELECT 1 FROM millrace.nodes")) == 4)
    cluster.run("drain", replaced.address)
    for node in wiped, newcomer:
        node.wipe()
    cluster.recover()
    for node in wiped, newcomer:
        node.start()
    cluster.await_health()

    replaced.start()
    eventually(replaced.has_stopped)
    assert "No group is waiting" in cluster.run("recover").stdout
    cluster.await_health()
    replaced.rejoin()
    assert meters_in(replaced, meters) == [0]


def test_a_running_feed_follows_its_cluster_into_the_next_incarnation(cluster: Cluster) -> None:
    meters = save_everywhere(cluster)
    meters.node = cluster[2]
    command = [str(PROGRAM), "feed", "--cluster", cluster.addresses, meters.table, "--format", "ndjson"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as feed:
        assert feed.stdin
        feed.stdin.write(ndjson([reading(1, 1)]))
        feed.stdin.flush()
        eventually(lambda: meters.count() == 2)
        cluster.restart()
        for node in cluster.nodes[:2]:
            node.wipe()
        cluster.recover()
        cluster[0].start()
        feed.communicate(ndjson([{"meter": 2, "ts": at(2)}]))
    assert feed.returncode == 0 and meters_in(cluster[2], meters) == [0, 1, 2]


def test_empty_founders_do_not_found_a_shard_again_that_has_gone_on_elsewhere(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(5)
    cluster.form()
    *wiped, survivor = cluster.nodes
    tables = [Meters(survivor, partitions=6) for _ in range(12)]   # So that it founds only some shards.
    cluster.await_health()
    for node in wiped:
        node.wipe()
    cluster.recover()
    survivor.pause()   # So that they all join at once.
    for node in wiped:
        node.start()
    survivor.resume()
    cluster.await_health()
    for meters in tables:
        meters.save(reading(0, 1))
    assert not any(node.has_stopped() for node in cluster.nodes)
