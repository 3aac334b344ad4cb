"""Commands go by what a name stands for now, also after two tables or views have been swapped."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from harness.cluster import PROGRAM, Cluster, eventually
from harness.meters import at
from harness.postgres import ask
from harness.proxies import behind_proxies

TABLES = "".join(f"""CREATE TABLE {name} (id int, ts timestamptz, PRIMARY KEY (id, ts))
                     WITH (event_time = 'ts', partitions = 3);""" for name in ("t", "next"))
SWAP = "ALTER TABLE t RENAME TO former; ALTER TABLE next RENAME TO t"


def test_a_live_pipe_saves_nothing_in_a_table_that_was_swapped_out(cluster: Cluster) -> None:
    cluster[0].sql(TABLES)
    with subprocess.Popen([PROGRAM, "feed", "t", "--name", "north", "--cluster", cluster.addresses],
                          stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True, bufsize=1) as pipe:
        assert pipe.stdin
        pipe.stdin.write(f"id,ts\n1,{at(1)}\n")
        eventually(lambda: cluster[0].sql("TABLE t"))
        cluster[0].sql(SWAP)
        _, errors = pipe.communicate(f"2,{at(2)}\n", timeout=60)
    assert cluster[0].sql("SELECT id FROM former") == [(1,)]
    assert pipe.returncode == 1 and 'renamed to "former"' in errors
    assert "close_feed('former', 'north')" in errors


def test_a_node_that_has_missed_a_swap_does_not_mislead_a_load(make_cluster: Callable[..., Cluster],
                                                               tmp_path: Path) -> None:
    cluster = make_cluster()
    (file := tmp_path / "one.csv").write_text(f"id,ts\n1,{at(1)}\n")
    with behind_proxies(cluster) as network:
        cluster.form()
        cluster[0].sql(TABLES)
        cluster.await_health()
        network.cuts.append({(0, 1), (1, 0), (0, 2), (2, 0)})  # The command still reaches all three.
        with cluster[1].connect() as session:
            after_elections = "TABLE t; TABLE next; CREATE TABLE IF NOT EXISTS probe (id int PRIMARY KEY)"
            eventually(lambda: ask(session, after_elections).error is None)
        cluster[1].sql(SWAP)
        cluster.run("feed", "t", file)
        assert [cluster[1].sql(f"SELECT id FROM {name}") for name in ("t", "former")] == [[(1,)], []]
