"""Neither a meter's wrong clock nor a node's old catalog stops a live pipe."""

import subprocess
from collections.abc import Callable
from contextlib import ExitStack, closing

import pytest

from faults.network import Network
from harness.cluster import PROGRAM, Cluster, Port, eventually
from harness.meters import Meters, ndjson, reading

BERLIN = ", zone = 'Europe/Berlin'"


def pipe(meters: Meters, address: str, *flags: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen([str(PROGRAM), "feed", meters.table, "--cluster", address, *flags],
                            stdin=subprocess.PIPE, bufsize=0)


def write(feed: subprocess.Popen[bytes], record: object) -> None:
    assert feed.stdin
    feed.stdin.write(ndjson([record]).encode())


@pytest.mark.parametrize("night", ["2025-10-26", "2099-10-25"])
def test_a_time_in_a_repeated_hour_holds_up_nothing(shared_cluster: Cluster, night: str) -> None:
    meters = Meters(shared_cluster[0], BERLIN, view=False)
    with pipe(meters, shared_cluster.addresses, "--on-error", "aside") as feed:
        write(feed, {"meter": 1, "ts": f"{night} 02:30"})
        write(feed, {"meter": 2, "ts": "2025-01-05 10:00"})
        eventually(meters.count)
    assert meters.aside() == [("invalid",)]


def test_a_live_pipe_takes_no_pass_from_the_order_of_its_rows(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], BERLIN, view=False)
    refusal = shared_cluster.run("feed", meters.table, "--repeated-hour", "in_order", input="", check=False)
    assert refusal.returncode == 1 and "add --hold" in refusal.stderr


@pytest.mark.slow
def test_a_node_that_is_cut_off_hides_no_new_column(make_cluster: Callable[..., Cluster]) -> None:
    cluster, fronts = make_cluster(), [Port() for _ in range(3)]
    backs = [int(node.address.split(":")[1]) for node in cluster.nodes]
    for node, front in zip(cluster.nodes, fronts):
        node.address = str(front)
        node.arguments += ["--advertise", front]
        node.set_option("--join", ",".join(map(str, fronts)))
    network = Network([front.number for front in fronts], backs,
                      lambda: {i: node.process.pid for i, node in enumerate(cluster.nodes) if node.process})
    with closing(network), ExitStack() as running:
        cluster.form()
        meters = Meters(cluster[0], view=False, partitions=1)
        cluster.await_health()
        seeds = ",".join([cluster[2].address] * 9)  # So that it is this node's turn to be asked.
        feed = running.enter_context(pipe(meters, seeds))
        write(feed, reading(1, 0))
        eventually(meters.count)
        network.cuts.append({(0, 2), (2, 0), (1, 2), (2, 1)})
        alter = f"ALTER TABLE {meters.table} ADD COLUMN IF NOT EXISTS volts int"
        eventually(lambda: cluster[0].http("/v1/sql", alter).status == 200)
        write(feed, reading(2, 0, volts=230))
    assert feed.returncode == 0
