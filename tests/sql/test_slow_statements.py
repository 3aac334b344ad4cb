"""A statement that is slow or deep can be stopped, and holds up neither its node nor the finals."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually

MakeCluster = Callable[..., Cluster]
QUADRATIC = "regexp_count(repeat('a', 1000000), 'a.*b|a')"
SLOW_JOIN = "SELECT count(*) FROM events JOIN manuals USING (kind) WHERE body LIKE '%' || code || '%'"


def start(node: Node, statement: str, timeout: str = "0") -> "Future[object]":
    """On a thread of its own, since a frozen node would keep no time limit."""
    outcome: Future[object] = Future()

    def run() -> None:
        try:
            outcome.set_result(node.sql(statement, options=f"-c statement_timeout={timeout}"))
        except psycopg.Error as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome


def busy_micros(cluster: Cluster) -> int:
    return sum(node.metric("millrace_process_cpu_micros_total") for node in cluster.nodes)


def await_idleness(cluster: Cluster) -> None:
    def is_idle() -> bool:
        before = busy_micros(cluster)
        time.sleep(0.5)
        return busy_micros(cluster) - before < 60_000

    eventually(is_idle, seconds=20)


@pytest.mark.parametrize("statement", [
    f"SELECT {QUADRATIC}",
    "SELECT repeat('a', 1000000) LIKE '%' || repeat('a_', 50000) || 'b%'",
    "SELECT length(translate(repeat('a', 4000000), repeat('b', 4000000), ''))",
    f"VALUES (1), ({QUADRATIC})",
    f"SELECT 1 LIMIT {QUADRATIC}",
    f"SELECT count(*) FROM generate_series(1, {QUADRATIC})",
    "SELECT regexp_count((SELECT repeat('a', 1000000)), 'a.*b|a')",
    f"PREPARE p (int) AS SELECT $1; EXECUTE p ({QUADRATIC})",
    f"CALL pause_merges({QUADRATIC} * interval '1 ms')",
    f"SELECT (SELECT s FROM generate_series(1, 2) s WHERE s < g + {QUADRATIC} ORDER BY 1 LIMIT 1)"
    " FROM generate_series(1, 2) g",
    "SELECT sum(power(g::numeric(38, 30) + 0.5, 1000.5)) FROM generate_series(1, 100000) g",
])
def test_a_timeout_stops_a_slow_expression(cluster: Cluster, statement: str) -> None:
    with pytest.raises(psycopg.errors.QueryCanceled):
        start(cluster[0], statement, timeout="300ms").result(20)
    await_idleness(cluster)


def create_slow_join(node: Node) -> None:
    node.sql("""CREATE TABLE events (id int, ts timestamptz, kind int, code text, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 8);
                CREATE TABLE manuals (kind int PRIMARY KEY, body text);
                INSERT INTO manuals SELECT g, repeat('some words ', 300000) FROM generate_series(0, 2) g""")
    node.sql("INSERT INTO events SELECT g, to_timestamp(0), g % 3, 'E' || g "
             "FROM generate_series(1, 100000) g")


def test_a_timeout_stops_the_work_on_every_node(cluster: Cluster) -> None:
    create_slow_join(cluster[0])
    with pytest.raises(psycopg.errors.QueryCanceled):
        start(cluster[0], SLOW_JOIN, timeout="1s").result(20)
    await_idleness(cluster)


def test_slow_queries_leave_workers_to_finals_and_other_queries(cluster: Cluster) -> None:
    create_slow_join(cluster[0])
    cluster[0].sql("CALL open_feed('events', 'behind')")
    before = busy_micros(cluster)
    slow = start(cluster[0], SLOW_JOIN)
    eventually(lambda: busy_micros(cluster) - before > 1_000_000)
    cluster[1].sql("""CREATE MATERIALIZED VIEW counts AS SELECT window_end, count(*)
                      FROM TUMBLE(events, ts, '1 second') GROUP BY 1""")
    cluster[1].sql("CALL seal('events', to_timestamp(1))")
    final = "SELECT count FROM subscribe('counts', emit => 'final', since => to_timestamp(0)) LIMIT 1"
    for statement in (final, "SELECT count(*) FROM events"):
        assert start(cluster[2], statement).result(30) == [(100000,)]
    assert not slow.done()


@pytest.mark.parametrize("stack", ["unlimited", "524288"])
def test_the_limit_on_stacks_does_not_matter(make_cluster: MakeCluster, stack: str) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.launcher += ["prlimit", f"--stack={stack}"]
    cluster.form()
    for comment in ("on the loop", "on a worker" * 1000):
        assert cluster[0].sql(f"SELECT /* {comment} */ " + "(SELECT " * 250 + "1" + ")" * 250) == [(1,)]
