"""One node's storage fails beside two sound replicas."""

import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from glob import glob

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import StrictMeters, at


def test_a_replica_whose_folder_is_gone_is_rebuilt(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--scrub-every", 2])
    cluster.form()
    meters = StrictMeters(cluster[0], partitions=1)
    body = "meter,ts,kw\n" + "".join(f"{meter},{at(1)},1\n" for meter in range(20000))
    assert meters.post(body, "text/csv", feed="north", progress=at(60)).status == 200
    eventually(lambda: all(list(node.data.glob("tables/*/0/*.component")) for node in cluster.nodes))
    folder, = cluster[0].data.glob("tables/*/0")
    shutil.rmtree(folder.rename(cluster.directory / "gone"))
    eventually(lambda: list(folder.glob("*.component")))
    cluster.await_health()
    cluster[1].kill()
    assert cluster[0].sql(f"SELECT count(*) FROM {meters.table}") == [(20000,)]


def test_failing_flushes_on_one_node_stop_no_writes(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster[0].environment["LD_PRELOAD"] = str(cluster.compile_library("failing_flush.c"))
    cluster.form()
    cluster[1].sql("""CREATE TABLE t (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 6)""")
    for second in range(0, 250, 10):
        cluster[1].sql(f"""INSERT INTO t SELECT g, to_timestamp({second}),
                                                md5(g || ' {second}') || repeat('x', 200)
                           FROM generate_series(1, 100000) g""", options="-c statement_timeout=60s")
    assert cluster[0].metric("millrace_lsm_failed_writes_total") > 0
    assert cluster[1].sql("SELECT count(*) FROM t") == [(2_500_000,)]


def test_hanging_flushes_on_one_node_stop_no_writes(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster[0].environment |= {"LD_PRELOAD": str(cluster.compile_library("failing_flush.c")), "HANG": "1"}
    cluster.form()
    cluster[1].sql("""CREATE TABLE t (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 6)""")
    try:
        for second in range(0, 250, 10):
            cluster[1].sql(f"""INSERT INTO t
                               SELECT g, to_timestamp({second}), md5(g || ' {second}') || repeat('x', 200)
                               FROM generate_series(1, 100000) g""", options="-c statement_timeout=15s")
    finally:
        cluster[0].kill()


@pytest.mark.parametrize("is_takeover", [False, True])
def test_a_crash_after_a_flush_in_the_middle_of_a_replay(make_cluster: Callable[..., Cluster],
                                                         is_takeover: bool) -> None:
    cluster = make_cluster(arguments=["--memory", "2GiB"])
    cluster.form()
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 1)""")
    cluster[0].sql("CALL open_feed('t', 'slow')")
    cluster[0].sql("""INSERT INTO t SELECT g, to_timestamp(g % 100), md5(g::text) || repeat('x', 400)
                      FROM generate_series(1, 600000) g""")
    # Whichever node leads flushes these alone, so its checkpoint leaves all the others to the log.
    cluster[0].sql("INSERT INTO t SELECT g, to_timestamp(-g), '' FROM generate_series(600001, 900000) g")
    eventually(lambda: all(node.metric("millrace_lsm_flushes_total")
                           or node.metric("millrace_lsm_adoptions_total") for node in cluster.nodes))
    leader = cluster.leader("t")
    heirs = [node for node in cluster.nodes if node is not leader]
    for node in [] if is_takeover else cluster.nodes:
        node.kill()
    # Under half of the rows fit so many components, and the others do not fit the memory.
    hung = cluster.directory / "hung"
    hanging = {"LD_PRELOAD": str(cluster.compile_library("hanging_flush.c")), "COMPONENTS_MAX": "15",
               "HUNG_FILE": str(hung)}
    for node in heirs:
        node.set_option("--memory", "128MiB")
        node.environment = hanging
        node.restart()
        if is_takeover:
            eventually(lambda: hung.exists() or cluster.run("status", check=False).returncode == 0)
    leader.kill()
    eventually(hung.exists)
    assert any(node.metric("millrace_lsm_replay_flushes_total") and node.metric("millrace_lsm_flushes_total")
               for node in heirs)
    for node in heirs:
        node.kill()
        node.environment = {}
    for node in heirs:
        node.start()

    def totals() -> object:
        with suppress(psycopg.errors.CannotConnectNow):
            return heirs[0].sql("SELECT count(*), sum(id) FROM t")
        return None

    assert eventually(totals) == [(900000, 900000 * 900001 // 2)]


@pytest.mark.parametrize("select, writes", [
    ("count(*), max(note) FROM t", True), ("id, note FROM t", True),
    ("id, note FROM t", False), ("* FROM v", True), ("* FROM v", False)])
@pytest.mark.slow
def test_a_scan_leaves_a_node_whose_disk_hangs(make_cluster: Callable[..., Cluster], select: str,
                                               writes: bool) -> None:
    cluster = make_cluster()
    sound, hung = cluster[0], cluster[1]
    stall = cluster.let_disk_hang(hung)
    cluster.form()
    for table in "t", "other":
        sound.sql(f"""CREATE TABLE {table} (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 6)""")
    sound.sql("INSERT INTO t SELECT g, to_timestamp(0), md5(g::text) FROM generate_series(1, 200000) g")
    sound.sql("CALL seal('t', now())")
    eventually(lambda: all(list(hung.data.glob(f"tables/*/{each}/*.component")) for each in range(6)), 180)
    if select.endswith("FROM v"):
        sound.sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, max(note)
                     FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1""")
    expected = sorted(sound.sql(f"SELECT {select}"))
    cluster.restart()   # The nodes forget what they have read.
    hung.await_leading("t", 2)
    stall.touch()
    with ThreadPoolExecutor() as pool:
        scan = pool.submit(sound.sql, f"SELECT {select}", options="-c statement_timeout=25s")
        while writes and not wait([scan], timeout=0.5).done:   # So that the node has to log.
            with suppress(psycopg.OperationalError):
                sound.sql("INSERT INTO other VALUES (1, now())")
        assert sorted(scan.result()) == expected


@pytest.mark.parametrize("tables, partitions", [(1, 64), (40, 1)])
def test_a_drop_stops_other_tables_for_a_few_syncs_only(make_cluster: Callable[..., Cluster], tables: int,
                                                        partitions: int) -> None:
    cluster = make_cluster(arguments=["--scrub-every", 2])
    library = cluster.compile_library("loop_syncs.c")
    tallies = [node.data.with_suffix(".syncs") for node in cluster.nodes]
    for node, tally in zip(cluster.nodes, tallies):
        node.environment |= {"LD_PRELOAD": str(library), "SYNCS_FILE": str(tally)}
    cluster.form()

    def create(table: str, partitions: int) -> None:
        cluster[0].sql(f"""CREATE TABLE {table} (id int, ts timestamptz, PRIMARY KEY (id, ts))
                           WITH (event_time = 'ts', partitions = {partitions})""")
        cluster[0].sql(f"INSERT INTO {table} SELECT g, now() FROM generate_series(1, {32 * partitions}) g")

    old = [f"old{number}" for number in range(tables)]
    for table in old:
        create(table, partitions)
    eventually(lambda: all(len(list(node.data.glob("tables/*/*/manifest"))) == 2 * tables * partitions
                           for node in cluster.nodes))
    folders = [folder for node in cluster.nodes for folder in node.data.glob("tables/*")]
    create("live", 1)
    for tally in tallies:
        tally.write_bytes(b"")
    cluster[0].sql("DROP TABLE " + ", ".join(old))
    cluster[0].sql("INSERT INTO live VALUES (0, now())")
    eventually(lambda: not any(glob("*", root_dir=folder) for folder in folders))
    eventually(lambda: not any(list(node.data.glob("trash/*")) for node in cluster.nodes))
    syncs = [tally.stat().st_size for tally in tallies]
    assert all(0 < count <= 10 for count in syncs), syncs
