"""`millrace feed` outlasts a loss of the majority."""

from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.cluster import Cluster


@pytest.mark.slow
def test_it_waits_for_the_clock_to_open_its_feed(cluster: Cluster, tmp_path: Path) -> None:
    cluster[0].sql("CREATE TABLE t (k int, ts timestamptz, PRIMARY KEY (k, ts)) WITH (event_time = 'ts')")
    cluster.await_health()
    records = tmp_path / "records.csv"
    records.write_text("k,ts\n1,2024-01-01T00:00:00Z\n")
    for node in cluster.nodes[1:]:
        node.kill()
    with ThreadPoolExecutor() as pool:
        feeding = pool.submit(cluster.run, "feed", "t", records, "--name", "north", timeout=120)
        assert not wait([feeding], timeout=12).done
        for node in cluster.nodes[1:]:
            node.start()
        feeding.result()
    assert cluster[0].sql("SELECT count(*) FROM t") == [(1,)]
