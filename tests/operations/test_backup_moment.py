"""A backup takes time, while the cluster and other backups go on."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import s3
from harness.backups import names
from harness.cluster import Cluster, Node, eventually, millrace
from harness.erasure import Customers, at, record
from harness.s3 import URL, held_up


def test_of_two_backups_that_overlap_the_one_that_began_later_is_kept(cluster: Cluster,
                                                                      bucket: s3.StandIn) -> None:
    customers = Customers(cluster[0])
    customers.send([record(1, 0), record(2, 0)])
    with held_up(bucket, "PUT data/.*tables", cluster, "backup", URL, "--keep", "1", only_first=True) as slow:
        customers.send([record(3, 0)])
        customers.erase(2)
        cluster.run("backup", URL, "--keep", 1, env=bucket.environment)
        newer = names(URL, env=bucket.environment)
    assert slow.returncode == 0
    assert names(URL, env=bucket.environment) == newer and not bucket.keys("begun/")
    customers.sql("DROP TABLE $t")
    cluster.run("restore", URL, env=bucket.environment)
    assert customers.counts() == {1: 1, 3: 1}


@pytest.mark.slow
def test_a_window_that_closes_between_the_copies_of_two_rollups_is_in_one(cluster: Cluster,
                                                                          bucket: s3.StandIn) -> None:
    customers = Customers(cluster[0])
    customers.view("short", "sum(kw) AS kw", options="retention = '1 second'", size="1 minute")
    customers.sql("""CREATE MATERIALIZED VIEW $t_long WITH (retention = 'forever') AS SELECT window_start,
                     sum(kw) AS kw FROM TUMBLE($t_short, window_start, '10 minutes') GROUP BY 1""")
    customers.send(record(1, minute * 60) for minute in range(30))
    customers.seal(18 * 60)
    customers.sql("ALTER TABLE $t SET (retention = '1 second')")
    eventually(lambda: customers.counts()[1] < 15)

    # The table has the id 1, and the saved windows 3 and 5.
    with held_up(bucket, r"PUT data/\w+/[35]/.*image", cluster, "backup", URL) as backup:
        customers.seal(22 * 60)
        eventually(lambda: not customers.sql(f"SELECT 1 FROM $t_short WHERE window_start < '{at(19 * 60)}'"))
    assert backup.returncode == 0
    customers.sql("DROP TABLE $t CASCADE")
    cluster.run("restore", URL, env=bucket.environment)
    customers.seal(30 * 60)
    assert customers.sql("SELECT kw FROM $t_long") == [(10,)] * 3
    customers.await_saved("long", 30 * 60)
    assert customers.sql("SELECT kw FROM $t_long") == [(10,)] * 3


def test_keep_counts_only_the_backups_of_its_incarnation(cluster: Cluster, tmp_path: Path) -> None:
    def on(nodes: list[Node], *arguments: object) -> str:
        return millrace(*arguments, "--cluster", ",".join(node.address for node in nodes)).stdout

    Customers(cluster[0]).send([record(1, 0)])
    cluster.run("backup", tmp_path)
    survivor, *given_up = cluster.nodes
    for node in given_up:
        node.kill()
    cluster.recover()
    for node in given_up:
        node.start()
    eventually(lambda: all(node.has_stopped() for node in given_up))
    on(given_up, "recover", "--accept-loss", "--give-up", survivor.address)

    on(given_up, "backup", tmp_path)
    before, rescued = names(tmp_path)
    for _ in range(2):
        said = on([survivor], "backup", tmp_path, "--keep", 1)
    assert names(tmp_path)[:-1] == [before, rescued]
    assert f"{before} stays, since it is from before a recovery" in said
    assert f"{rescued} stays, since it is of another cluster" in said


def test_keep_passes_over_a_damaged_backup_and_spares_its_files(cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(cluster[0], "partitions = 1")
    customers.send([record(0, 0)])
    cluster.run("backup", tmp_path)
    [manifest] = tmp_path.glob("backups/*")
    whole = manifest.read_bytes()
    manifest.write_bytes(whole[:-1])
    for path in tmp_path.rglob("*"):
        os.utime(path, (1, 1))   # Files of the same second as the manifest are spared too.
    for number in 1, 2:
        customers.send([record(number, 0)])
        said = cluster.run("backup", tmp_path, "--keep", 1).stdout
    assert f"until you delete backups/{manifest.name}" in said
    assert len(list(tmp_path.glob("backups/*"))) == len(list(tmp_path.rglob("*.image.0"))) == 2

    manifest.write_bytes(whole)
    customers.sql("DROP TABLE $t")
    cluster.run("restore", tmp_path, "--backup", manifest.name)
    assert customers.counts() == {0: 1}


def test_a_bucket_with_object_lock_takes_a_backup(cluster: Cluster, bucket: s3.StandIn) -> None:
    bucket.locks_objects = True
    Customers(cluster[0]).send([record(1, 0)])
    assert "this process" not in cluster.run("backup", URL, env=bucket.environment).stdout
    assert len(names(URL, env=bucket.environment)) == 1


@pytest.mark.slow
def test_a_backup_leaves_a_node_whose_disk_hangs(make_cluster: Callable[..., Cluster],
                                                 bucket: s3.StandIn, tmp_path: Path) -> None:
    cluster = make_cluster()
    sound, hung = cluster[0], cluster[1]
    stall = cluster.let_disk_hang(hung)
    cluster.form()
    customers = Customers(sound, "partitions = 3")
    customers.sql(f"""INSERT INTO $t (meter, ts, version)
                      SELECT md5(g::text), '{at(0)}', 1 FROM generate_series(1, 100000) g""")
    cluster.run("backup", tmp_path)   # It flushes them.
    cluster.restart()   # The nodes forget what they have read.
    hung.await_leading(customers.table, 1)

    def hang_amid_the_copies(method: str, key: str) -> None:
        """Each partition's leader looks for the lease, takes its image, and then lists its files."""
        if method == "GET" and (key.startswith("leases/") or asked):
            asked.append(key)
        if method == "GET" and not key and asked:
            eventually(lambda: asked.count("") >= 3)
            stall.touch()

    asked: list[str] = []
    bucket.before = hang_amid_the_copies
    try:
        cluster.run("backup", URL, env=bucket.environment, timeout=40)
    finally:
        stall.unlink()
    bucket.before = lambda method, key: None
    cluster.run("restore", URL, "--table", customers.table, "--as", "copy", env=bucket.environment)
    assert sound.sql("SELECT count(*) FROM copy") == [(100000,)]
