"""Queries that are too large for memory, on nodes that fail."""

import os
import threading
from collections.abc import Callable
from itertools import combinations

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually

ROWS = 2_000_000
SORT = "SELECT md5(id::text), n FROM t ORDER BY 1"


@pytest.fixture
def loaded(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(arguments=["--memory", "512MiB"])
    cluster.form()
    cluster[0].sql("""CREATE TABLE t (id bigint, ts timestamptz, n int, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 48)""")
    cluster[0].sql(f"INSERT INTO t SELECT i, '2025-06-01Z', i % 1000 FROM generate_series(1, {ROWS}) i")
    return cluster


def spill_files(node: Node) -> list[str]:
    """Those with a name, and those that are only open."""
    assert node.process
    folder = f"/proc/{node.process.pid}/fd"
    opened = [os.path.realpath(f"{folder}/{name}") for name in os.listdir(folder)]
    return [path for path in opened if "/spill/" in path] + list(map(str, node.data.glob("spill/*")))


def test_a_large_result_outlives_a_node(loaded: Cluster) -> None:
    with loaded[0].connect() as connection:
        connection.execute("DECLARE c CURSOR WITH HOLD FOR SELECT id, repeat(md5(id::text), 4) FROM t")
        connection.execute(f"MOVE {ROWS // 2} c")  # Twice 64 MiB.
        # Either may lead nothing, or have sent all its share.
        loaded[1].restart()
        loaded.await_health()
        loaded[2].kill()
        assert connection.execute("MOVE ALL c").statusmessage == f"MOVE {ROWS // 2}"
    assert loaded[0].metric("millrace_query_attempts_failed_total") > 0


def test_eight_large_queries_at_once_are_right_and_stay_within_memory(loaded: Cluster) -> None:
    queries = [f"SELECT count(*) FROM ({SORT} OFFSET 0) sorted",
               "SELECT count(DISTINCT md5(id::text)) FROM t",
               "SELECT sum(rows) FROM (SELECT count(*) AS rows FROM t GROUP BY id::text, n) groups",
               "SELECT count(*) FROM t a JOIN t b ON a.id::text = b.id::text"] * 2
    answers = []
    threads = [threading.Thread(target=lambda q: answers.append(loaded[0].sql(q)), args=[q]) for q in queries]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert answers == [[(ROWS,)]] * 8
    assert loaded[0].metric("millrace_query_spilled_bytes_total") > 0
    assert loaded[0].metric("millrace_query_shuffles_total") > 0
    for node in loaded.nodes:
        assert node.process
        with open(f"/proc/{node.process.pid}/status") as status:
            assert int(status.read().split("VmHWM:")[1].split()[0]) << 10 < 512 << 20
        eventually(lambda: not spill_files(node))


@pytest.mark.parametrize("shifted", ["b.id + 1", "b.id * 2 - b.id + 1"])
def test_a_join_spills_by_an_equality_that_is_not_its_first_term(loaded: Cluster, shifted: str) -> None:
    join = f"""SELECT count(*) FROM t a JOIN t b
               ON md5(a.id::text) <> md5(b.id::text) AND a.id::bigint = {shifted}"""
    assert loaded[0].sql(join) == [(ROWS - 1,)]


def test_a_join_that_has_spilled_goes_on_after_a_guarded_key_fails(loaded: Cluster) -> None:
    for failing, other in (("a", "b"), ("b", "a")):
        join = f"""SELECT count(*) FROM t a JOIN t b ON a.id::text = b.id::text AND a.id + b.id < {2 * ROWS}
                   AND {other}.n = {failing}.n + 0 / ({failing}.id - {ROWS})"""
        spilled = loaded[0].metric("millrace_query_spilled_bytes_total")
        assert loaded[0].sql(join) == [(ROWS - 1,)]
        assert loaded[0].metric("millrace_query_spilled_bytes_total") > spilled


def test_a_guarded_key_that_fails_leaves_the_others(loaded: Cluster) -> None:
    join = f"""SELECT count(*) FROM t a JOIN t b ON a.id + b.id < {2 * ROWS} AND a.id + 1 = b.id + 1
               AND a.n = b.n + 0 / (b.id - {ROWS})"""
    with loaded[0].connect() as connection:
        connection.execute("SET statement_timeout = '60s'")
        assert connection.execute(join.encode()).fetchall() == [(ROWS - 1,)]


def test_a_join_spills_however_many_keys_are_null(loaded: Cluster) -> None:
    join = """SELECT count(*), count(b.n + a.n) FROM (SELECT * FROM t WHERE id <= 20) a
              FULL JOIN t b ON a.id = CASE WHEN b.id <= 10 THEN b.id END"""
    with loaded[0].connect() as connection:
        connection.execute("SET millrace.query_memory = '20MB'")
        assert connection.execute(join).fetchall() == [(ROWS + 10, 10)]


def test_a_large_join_names_the_table_that_lacks_a_majority(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6, arguments=["--memory", "1GiB"])
    cluster.form()
    for table in "abcd":
        cluster[0].sql(f"""CREATE TABLE {table} (id int, ts timestamptz, s text, PRIMARY KEY (id, ts))
                           WITH (event_time = 'ts', partitions = 2)""")
    cluster.await_health()
    holders: dict[tuple[str, int], set[str]] = {}
    for table, partition, address in cluster[0].sql(
            "SELECT table_name, partition_id, node FROM millrace.replicas WHERE partition_id IS NOT NULL"):
        holders.setdefault((table, partition), set()).add(address)

    def struck_by(pair: tuple[Node, Node]) -> list[str]:
        return [table for (table, _), nodes in holders.items() if {node.address for node in pair} <= nodes]

    pair = next(pair for pair in combinations(cluster.nodes[::-1], 2) if 0 < len(set(struck_by(pair))) < 4)
    broken, sound = struck_by(pair)[0], min(set("abcd") - set(struck_by(pair)))
    for table, rows in (sound, 1000), (broken, 1_200_000):
        cluster[0].sql(f"""INSERT INTO {table} SELECT i, '2026-01-01Z', md5(i::text)
                           FROM generate_series(1, {rows}) i""")
    for node in pair:
        node.kill()
    asked = next(node for node in cluster.nodes if node not in pair)
    reply = asked.http("/v1/sql", f"SELECT max({broken}.s) FROM {sound} JOIN {broken} USING (id)")
    assert f'table "{broken}" has no majority' in reply.json()["error"]["message"]


def test_spill_files_go_after_a_cancel_or_a_crash(loaded: Cluster) -> None:
    node = loaded[0]
    with node.connect() as connection:
        def cancel_once_it_spills() -> None:
            eventually(lambda: spill_files(node))
            connection.cancel()

        canceller = threading.Thread(target=cancel_once_it_spills)
        canceller.start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT * FROM t, generate_series(1, 1000) step ORDER BY n")
        canceller.join()
        eventually(lambda: not spill_files(node))

        connection.execute(f"DECLARE c CURSOR WITH HOLD FOR {SORT}; MOVE 1 c")
        assert spill_files(node)
        node.restart()
        assert not spill_files(node)
