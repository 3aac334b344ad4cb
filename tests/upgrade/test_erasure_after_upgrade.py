"""A table of 0.4.0 gets the secret of its receipts while it already has leaders."""

import json
from contextlib import closing
from pathlib import Path

import pytest

import stored_cluster as stored
from stored_cluster import ADMIN


@pytest.mark.slow
@pytest.mark.xdist_group("stored ports")
def test_erased_records_stay_out_without_another_restart(tmp_path: Path) -> None:
    stored.unpack(stored.ARCHIVES / "0.4.0.tar.xz", tmp_path)
    with closing(stored.cluster_in(tmp_path)) as cluster:
        stored.resume(cluster)
        rows = stored.RECORDS[::50]
        keys = json.dumps([{"id": row[0]} for row in rows])
        cluster[0].sql(f"CALL erase('readings', '{keys}')", **ADMIN)
        cluster[0].sql("VACUUM readings", **ADMIN)
        counts = "SELECT (SELECT count(*) FROM readings), (SELECT count(*) FROM readings_aside)"
        left = cluster[0].sql(counts, **ADMIN)
        stored.send(cluster[0], rows, **ADMIN)
        assert cluster[0].sql(counts, **ADMIN) == left
