"""The crash or pause of another node leaves no change of records half done, nor done twice."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, at
from harness.postgres import ask
from harness.programs import PREVIOUS


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_each_statement_is_made_whole_and_once(cluster: Cluster, fault: str) -> None:
    table = Meters(cluster[0], ", allowed_lateness = 'forever'", view=False, partitions=6).table
    cluster[0].sql(f"INSERT INTO {table} SELECT i, '{at(0)}', 0 FROM generate_series(1, 100) i")
    rounds, enough = [0] * 4, Event()

    def change(worker: int) -> None:
        own = at(1 + worker)
        upsert = f"""INSERT INTO {table} AS r SELECT i, '{own}', 1 FROM generate_series(1, 100) i
                     ON CONFLICT (meter, ts) DO UPDATE SET kw = r.kw + 1"""
        with cluster[0].connect() as connection:
            while not enough.is_set():
                for statement in (f"UPDATE {table} SET kw = kw + 1 WHERE ts = '{at(0)}'", upsert, upsert,
                                  f"DELETE FROM {table} WHERE ts = '{own}' AND kw = 2"):
                    assert ask(connection, statement).message.endswith(" 100")
                rounds[worker] += 1

    with ThreadPoolExecutor(len(rounds)) as pool:
        workers = [pool.submit(change, worker) for worker in range(len(rounds))]

        def await_progress() -> None:
            wanted = sum(rounds) + 2 * len(rounds)
            eventually(lambda: sum(rounds) > wanted or any(worker.done() for worker in workers))

        try:
            for node in cluster.nodes[1:] * 2:
                await_progress()
                getattr(node, fault)()
                await_progress()
                node.start() if fault == "kill" else node.resume()
                cluster.await_health()
        finally:
            enough.set()
        for worker in workers:
            worker.result()
    assert cluster[0].sql(f"SELECT kw, count(*) FROM {table} GROUP BY 1") == [(sum(rounds), 100)]


def test_changes_are_whole_beside_the_previous_release(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.form()
    options = ", allowed_lateness = 'forever', max_ahead = '2 days', zone = 'Europe/Berlin'"
    table = Meters(cluster[0], options, view=False, partitions=6).table
    cluster[0].program = None
    cluster[0].restart()
    cluster.await_health()
    with cluster[0].connect() as connection:
        for statement, answer in [
                (f"INSERT INTO {table} SELECT i, '{at(0)}', 1 FROM generate_series(1, 50) i", "INSERT 0 50"),
                (f"INSERT INTO {table} AS r SELECT meter + 25, date_trunc('minute', ts), 2 FROM {table} "
                 "ON CONFLICT (meter, ts) DO UPDATE SET kw = r.kw + 1", "INSERT 0 50"),
                (f"INSERT INTO {table} VALUES (1, '{at(86400)}', 1)", "INSERT 0 1"),
                (f"ALTER TABLE {table} RESET (max_ahead)", "ALTER TABLE"),
                (f"DELETE FROM {table} WHERE kw = 2", "DELETE 50"),
                (f"UPDATE {table} SET kw = 9", "UPDATE 26")]:
            got = ask(connection, statement)
            assert (got.error or got.message) == answer, got.message
