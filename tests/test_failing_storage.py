"""One node's storage fails beside two sound replicas."""

import shutil
from collections.abc import Callable

from cluster import Cluster, eventually
from meters import Meters, at


def test_a_replica_whose_folder_is_gone_is_rebuilt(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--scrub-every", 2])
    cluster.form()
    meters = Meters(cluster[0], partitions=1)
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
