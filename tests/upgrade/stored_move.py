"""Five nodes' data directories as a release left them when all were killed in the middle of a move.

Run this file for each release that changes how replicas move, and commit the archives that it adds to
tests/stored/moving/. Those of earlier releases stay, so what is written here may not be changed.
"""

import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from datetime import timedelta
from pathlib import Path

import stored_cluster
from harness.cluster import Cluster, Node, eventually
from stored_cluster import START

ARCHIVES = stored_cluster.ARCHIVES / "moving"
NODE_PORTS = [21990, 21991, 21992, 21993, 21994]
BATCHES, BATCH_ROWS = 3, 1000
SEAL = START + timedelta(minutes=BATCHES)
RECORDS = [(number, START + timedelta(minutes=batch))
           for batch in range(BATCHES) for number in range(BATCH_ROWS)]
FINALS = [(START + timedelta(minutes=batch + 1), BATCH_ROWS, "final") for batch in range(BATCHES)]

SCHEMA = ["""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
             WITH (event_time = 'ts', partitions = 20, lateness = '1 day')""",
          """CREATE MATERIALIZED VIEW counts AS SELECT window_end, count(*) AS n
             FROM TUMBLE(t, ts, INTERVAL '1 minute') GROUP BY window_start, window_end"""]


def cluster_in(directory: Path) -> Cluster:
    return stored_cluster.cluster_in(directory, NODE_PORTS)


def send(node: Node, batch: int) -> None:
    node.sql(f"INSERT INTO t SELECT g, '{START + timedelta(minutes=batch)}' "
             f"FROM generate_series(0, {BATCH_ROWS - 1}) g")


def await_steps(cluster: Cluster, count: int) -> None:
    """Until groups have changed their members so many times more."""
    def steps() -> int:
        return sum(node.metric("millrace_raft_membership_changes_total") for node in cluster.nodes)

    goal = steps() + count
    eventually(lambda: steps() >= goal)


def grow(cluster: Cluster) -> None:
    """Three nodes become five, so that the founders have left some groups."""
    cluster.form(founders=3)
    for statement in SCHEMA:
        cluster[0].sql(statement)
    send(cluster[0], 0)
    for node in cluster.nodes[3:]:
        node.start()
    eventually(lambda: cluster[0].sql("SELECT count(*) FROM millrace.replicas GROUP BY node") == [(12,)] * 5)
    cluster.await_health()
    send(cluster[0], 1)


def before_the_copy(cluster: Cluster) -> None:
    """A founder is drained, and a node that is to take its replicas has heard nothing of that."""
    cluster[4].kill()
    cluster.begin_drain(cluster[0])
    send(cluster[1], 2)
    time.sleep(3)


def at_every_step(cluster: Cluster) -> None:
    """A founder is drained, and its replicas move a few at a time."""
    send(cluster[1], 2)
    cluster.begin_drain(cluster[0])
    await_steps(cluster, 17)


def on_the_way_back(cluster: Cluster) -> None:
    """A founder is drained and put back to work, and another has missed some of both."""
    cluster.begin_drain(cluster[0])
    await_steps(cluster, 2)
    cluster[2].kill()
    time.sleep(5)
    send(cluster[1], 2)
    cluster[0].pause()
    cluster.run("drain", cluster[0].address, "--undo")
    time.sleep(2)


def store(moment: Callable[[Cluster], None]) -> None:
    with tempfile.TemporaryDirectory() as directory, closing(cluster_in(Path(directory))) as cluster:
        grow(cluster)
        moment(cluster)
        stored_cluster.kill_and_pack(cluster, ARCHIVES, f"-{moment.__name__}")


if __name__ == "__main__":
    for each in before_the_copy, at_every_step, on_the_way_back:
        store(each)
