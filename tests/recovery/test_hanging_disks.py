"""One node's disk hangs for reads and syncs, while its event loop goes on answering."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from hashlib import md5

import psycopg

from harness.cluster import Cluster, eventually
from harness.meters import StrictMeters, at, reading


def test_finals_leave_a_node_whose_disk_hangs(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--threads", 2])
    sound, hung = cluster[0], cluster[1]
    stall = cluster.let_disk_hang(hung)
    cluster.form()
    meters = StrictMeters(sound, view=False, partitions=12)
    old = [reading(meter, 1, note=md5(str(meter).encode()).hexdigest()) for meter in range(200000)]
    meters.save(*old, feed="live", progress=at(100))
    eventually(lambda: all(list(hung.data.glob(f"tables/*/{each}/*.component")) for each in range(12)), 180)
    cluster.restart()   # The nodes forget what they have read.
    hung.await_leading(meters.table, 4)
    meters.create_view(meters.view, "TUMBLE({table}, ts, INTERVAL '10 seconds')")

    def is_final(end: int) -> bool:
        with suppress(psycopg.OperationalError):
            return sound.sql(f"""SELECT count(*), sum(kw) FROM {meters.view}
                                 WHERE window_end = '{at(end)}' AND window_status = 'final'""",
                             options="-c statement_timeout=2s") == [(100, 100)]
        return False

    live = [reading(meter, second) for meter in range(100) for second in (115, 125, 135)]
    meters.save(*live, feed="live", progress=at(126))
    eventually(lambda: is_final(120))
    with ThreadPoolExecutor() as pool:
        try:
            stall.touch()
            pool.submit(meters.send, *old[::100], resend="true")   # Finding its keys takes every worker.
            for end in 130, 140:
                meters.save(feed="live", progress=at(end + 6))
                eventually(partial(is_final, end), 25)
        finally:
            stall.unlink()


def test_a_shuffle_leaves_a_node_whose_disk_hangs(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    sound, hung = cluster[0], cluster[1]
    stall = cluster.let_disk_hang(hung)
    cluster.form()
    for table in "t", "other":
        sound.sql(f"""CREATE TABLE {table} (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 6)""")
    # So few records stay in memory. The first read to hang is then one of groups that have spilled.
    sound.sql("INSERT INTO t SELECT g, now(), md5(g::text) FROM generate_series(1, 30000) g")
    with ThreadPoolExecutor() as pool:
        try:
            stall.touch()
            groups = pool.submit(sound.sql, "SELECT count(*) FROM (SELECT max(id) FROM t GROUP BY note) g",
                                 options="-c work_mem=64kB -c statement_timeout=60s")
            while not wait([groups], timeout=0.5).done:   # So that the node has to log.
                with suppress(psycopg.OperationalError):
                    sound.sql("INSERT INTO other VALUES (1, now())")
            assert groups.result() == [(30000,)]
        finally:
            stall.unlink()
    assert sound.metric("millrace_query_shuffles_total") > 0
