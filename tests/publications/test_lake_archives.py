"""A lake's files may be the only copy of their records, and the only place that still has an erased key."""

import re
from pathlib import Path

import pytest

from harness import lakes, s3
from harness.cluster import Cluster, eventually
from harness.erasure import Customers, record
from harness.known import known_issue, where_it_shows
from harness.lakes import status
from test_lakes import Bucket, await_sent, minio, publish, rows_of

__all__ = ["minio"]


@pytest.mark.slow  # Retention gives finals 20 s.
@pytest.mark.parametrize("is_noted", [True, pytest.param(False, marks=known_issue(
    "keeper-1: a period can expire before the location says so"))])
def test_an_accepted_loss_leaves_the_files_of_expired_periods_alone(cluster: Cluster, tmp_path: Path,
                                                                    is_noted: bool) -> None:
    survivor, *lost = cluster.nodes
    table = Customers(lost[0])
    publish(table, tmp_path)
    table.send([record(0, 0)])
    table.seal(60)
    await_sent(table, 60)
    cluster.restart()  # So that the survivor surely has all that.
    survivor.kill()
    table.send(record(number, seconds) for number in range(3) for seconds in (60, 120))
    table.seal(180)
    await_sent(table, 180)
    saved = rows_of(table)
    mark = tmp_path / "_expired"
    if not is_noted:
        mark.mkdir()  # The store then fails to write it.
    table.expire_all()
    [(cutoff,)] = table.sql("SELECT retained_from FROM millrace.tables WHERE table_name = '$t'")
    if is_noted:
        eventually(lambda: mark.exists() and int(mark.read_text()) >= cutoff.timestamp())

    for node in lost:
        node.wipe()
    if not is_noted:
        mark.rmdir()
    survivor.start()
    cluster.recover()
    table.node = survivor
    table.seal(240)
    await_sent(table, 240)
    table.sql("VACUUM $t")
    with where_it_shows():
        assert lakes.read(tmp_path) == saved


def test_earlier_versions_go_though_versioning_is_suspended(minio: Bucket) -> None:
    s3.set_versioning(minio.environment, "Enabled")
    table = Customers(minio.cluster[0], "partitions = 1")
    publish(table, f"s3://{s3.BUCKET}/lake")
    table.send(record(number, 0) for number in range(3))
    table.seal(60)
    await_sent(table, 60)
    s3.set_versioning(minio.environment, "Suspended")
    table.erase(1)
    table.sql("VACUUM $t")
    versions = s3.request(minio.environment, "GET", "", {"versions": ""}).decode()
    assert len(re.findall(r"<Key>[^<]*\.parquet</Key>", versions)) == 1
    assert minio.read() == rows_of(table)


@pytest.mark.slow
def test_a_shorter_retention_has_a_waiting_erasure_written_at_once(shared_cluster: Cluster,
                                                                   tmp_path: Path) -> None:
    table = Customers(shared_cluster[0])
    publish(table, tmp_path, "rewrite_every = '1 hour'")
    table.send(record(number, 0) for number in range(3))
    table.seal(60)
    await_sent(table, 60)
    table.erase(0)
    eventually(lambda: lakes.read(tmp_path) == rows_of(table))  # The next change waits for its hour.
    table.sql("CALL seal('$t', now())")
    table.erase(1)
    left = rows_of(table)
    table.sql("ALTER TABLE $t SET (retention = '1 minute')")
    eventually(lambda: lakes.read(tmp_path) == left)
    assert status(table.node, table.table) == ("running",)


def test_no_lake_begins_above_or_below_a_former_one(shared_cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(shared_cluster[0])
    publish(table, tmp_path / "former")
    eventually(lambda: status(table.node, table.table) == ("running",))
    table.sql("DROP PUBLICATION $t")
    marks = tmp_path / "large/former/_begun/0"
    marks.mkdir(parents=True)
    (marks / "0").touch()
    for name, path, cause in ("below", "former/v2/part", "lies within"), ("above", "large", "_begun"):
        publish(table, tmp_path / path, name=name)
        eventually(lambda: status(table.node, name) == ("stopped",))
        assert cause in status(table.node, name, "error")[0]
