"""Other files have left every node less disk than it keeps in reserve, and records are due to expire."""

from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import Cluster, eventually
from shims import form_with_shims, set_shims


@pytest.fixture
def full(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster()
    form_with_shims(cluster)
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 4, retention = '8 seconds')""")
    cluster[0].sql("INSERT INTO t SELECT generate_series(1, 100), now()")
    set_shims(cluster.nodes, "free_bytes", 100 << 20)
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes))
    return cluster


def test_a_backup_goes_on(full: Cluster, tmp_path: Path) -> None:
    eventually(lambda: full[0].sql("SELECT now() - max(ts) < '3 seconds' FROM t") != [(True,)])
    full.run("backup", tmp_path / "backup")


@pytest.mark.xfail(reason="ops-11: a cutoff is a log entry, and a full log takes none", strict=False)
def test_retention_goes_on(full: Cluster) -> None:
    eventually(lambda: full[0].sql("SELECT count(*) FROM t") == [(0,)], 15)
