"""Nodes are upgraded one at a time, to a program whose newest layout is the next, and can go back."""

import json
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import PROGRAM, Cluster, Node, eventually
from harness.programs import with_india_an_hour_later, with_next_layout


@pytest.fixture
def next_release(tmp_path: Path) -> Iterator[Path]:
    """This program refuses all that it marks with its own layout. One zone has new rules too."""
    path = tmp_path / "millrace"
    path.write_bytes(with_next_layout(with_india_an_hour_later(PROGRAM.read_bytes())))
    path.chmod(0o700)
    yield path
    path.unlink()


def switch(cluster: Cluster, node: Node, program: Path) -> None:
    node.program = program
    node.restart()
    cluster.await_health()


def finalize(cluster: Cluster) -> None:
    eventually(lambda: "no way back" in cluster.run("upgrade").stdout)
    cluster.run("upgrade", "--finalize")


@pytest.mark.slow
def test_finals_stay_right_on_the_way_there_and_back_and_there_again(cluster: Cluster,
                                                                     next_release: Path) -> None:
    with ThreadPoolExecutor() as pool:
        def load(seed: int) -> subprocess.CompletedProcess[str]:
            return cluster.run("bench", "grid", "--json", "--meters", 20_000, "--speed", 5, "--seconds", 20,
                               "--queries", 30, "--seed", seed, "--finals-within", 600)

        runs = [pool.submit(load, 0)]

        def keep_loading() -> None:
            if runs[-1].done():
                runs.append(pool.submit(load, len(runs)))
            table = f"FROM millrace.tables WHERE table_name = 'readings_{len(runs) - 1}'"
            eventually(lambda: runs[-1].done() or cluster[0].sql(f"SELECT records > 0 {table}") == [(True,)])

        for number, program in [(0, next_release), (1, next_release), (2, next_release), (1, PROGRAM)]:
            keep_loading()
            switch(cluster, cluster[number], program)
        eventually(lambda: "no way back" not in cluster.run("upgrade").stdout)
        refusal = cluster.run("upgrade", "--finalize", check=False)
        assert f"node {cluster[1].address} has not been upgraded" in refusal.stderr
        switch(cluster, cluster[1], next_release)
        keep_loading()
        finalize(cluster)
        switch(cluster, cluster[2], next_release)
        for run in runs:
            figures = json.loads(run.result().stdout.splitlines()[-1])
            assert figures["right"] and figures["windows_checked"] > 0


def test_a_view_in_a_zone_whose_rules_stay_goes_on_whichever_nodes_are_upgraded(cluster: Cluster,
                                                                                next_release: Path) -> None:
    cluster[0].sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts)")
    cluster[0].sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*)
                      FROM TUMBLE(t, ts, '1 day', zone => 'Europe/Berlin') GROUP BY 1""")
    for day, node in enumerate(cluster.nodes, 1):
        switch(cluster, node, next_release)
        node.sql(f"INSERT INTO t SELECT g, '2025-01-0{day} 12:00Z' FROM generate_series(1, 100) g")
        node.sql(f"CALL seal('t', '2025-01-0{day + 1}Z')")
        merged = f"SELECT final_through >= '2025-01-0{day} 23:00Z' FROM millrace.views"
        eventually(lambda: cluster[0].sql(merged) == [(True,)])
        for each in cluster.nodes:
            assert each.sql("SELECT count, window_status FROM v") == [(100, "final")] * day


def test_after_finalizing_there_is_no_way_back(make_cluster: Callable[..., Cluster], next_release: Path,
                                               tmp_path: Path) -> None:
    cluster, unfinalized = make_cluster(), make_cluster()
    for each in cluster, unfinalized:
        each.form()
        for node in each.nodes:
            switch(each, node, next_release)
    cluster[0].sql("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts)")
    eventually(lambda: "no way back" in cluster.run("upgrade").stdout)
    cluster[2].kill()
    assert f"node {cluster[2].address} is down" in cluster.run("upgrade", "--finalize", check=False).stderr
    switch(cluster, cluster[2], next_release)
    finalize(cluster)

    def run_next(command: str, on: Cluster) -> subprocess.CompletedProcess[str]:
        return subprocess.run([next_release, command, tmp_path / "backup", "--cluster", on.addresses],
                              capture_output=True, text=True, timeout=120, check=False)

    cluster[2].sql("INSERT INTO t VALUES ('2025-01-01Z')")
    run_next("backup", cluster).check_returncode()
    assert "finalize its upgrade first" in run_next("restore", unfinalized).stderr
    finalize(unfinalized)
    restored = run_next("restore", unfinalized)
    assert restored.returncode == 0, restored.stderr
    assert unfinalized[0].sql("SELECT count(*) FROM t") == [(1,)]

    cluster[2].kill()
    old = subprocess.run([PROGRAM, "node", *map(str, cluster[2].arguments)],
                         capture_output=True, text=True, timeout=60, check=False)
    assert old.returncode != 0 and "up to" in old.stdout + old.stderr
    switch(cluster, cluster[2], next_release)
    assert cluster[2].sql("SELECT count(*) FROM t") == [(1,)]
