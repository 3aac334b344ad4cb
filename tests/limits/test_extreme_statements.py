"""Random statements and views, bad and extreme ones among them, end no node and stop no sound view."""

from collections.abc import Callable
from contextlib import suppress
from random import Random

import psycopg
import pytest

from harness.cluster import Cluster, Node
from harness.memory import LIMIT_MIB, within_memory

TEXTS = ["name", "name || id", "rpad(name, 3000, 'x')", "repeat(name, id % 300)", "name::int::text",
         "repeat(name, CASE WHEN id % 1000 = 7 THEN 300000 ELSE 1 END)", "(1 / (id - 77))::text",
         "(ts AT TIME ZONE 'Europe/Berlni')::text"]
# Only queries get these. What a slow view does to others is for views/test_isolation.py.
SLOW_TEXTS = ["regexp_count(repeat('a', 1000000 + id), 'a.*b|a')::text", "power(id + 0.5, 1000.5)::text",
              "rpad(name, 30000, 'x')", "repeat('x', 4000000)", "(id || 'e100000')::numeric::text",
              "('[' || id || 'e20000]')::jsonb::text", "to_char(ts, repeat('YYYY', 1000))"]
WRAPPERS = ["{0}", "upper({0})", "{0} || {1}", "md5({0})", "replace({0}, 'x', 'xyz')", "coalesce({0}, {1})",
            "CASE WHEN id % 2 = 0 THEN {0} ELSE {1} END", "regexp_replace({0}, 'x+', '\\&\\&\\&')"]
QUERIES = ["SELECT count(*) FROM t WHERE {0} < {1}", "SELECT length(max({0})), length(min({1})) FROM t",
           "SELECT count(*) FROM t GROUP BY {0}, {1}", "SELECT count(DISTINCT {0}) FROM t",
           "SELECT id FROM t ORDER BY {0} LIMIT 5", "SELECT id FROM t ORDER BY {0}, {1}",
           "SELECT rank() OVER (PARTITION BY {0}) FROM t",
           "SELECT length(lag({0}) OVER (ORDER BY id)) FROM t",
           "SELECT count(*) FROM t WHERE {0} IN (SELECT {1} FROM t)",
           "SELECT approx_count_distinct({0}) FROM t"]
WINDOWS = "FROM TUMBLE(t, ts, '10 seconds')"
VIEWS = [f"count(*) {WINDOWS} GROUP BY 1, {{0}}", f"count(*) {WINDOWS} WHERE {{0}} < {{1}} GROUP BY 1",
         f"length(max({{0}})) {WINDOWS} GROUP BY 1", f"count(DISTINCT {{0}}) {WINDOWS} GROUP BY 1"]


def fill(template: str, texts: list[str], rng: Random) -> str:
    return template.format(*(f"({rng.choice(WRAPPERS).format(*rng.choices(texts, k=2))})" for _ in range(2)))


def attempt(node: Node, statement: str) -> None:
    print(statement)
    with suppress(psycopg.DataError, psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory,
                  psycopg.errors.ProgramLimitExceeded, psycopg.errors.StatementTooComplex):
        node.sql(statement, options="-c statement_timeout=400ms")


def assert_final_comes(node: Node, second: int) -> None:
    node.sql(f"INSERT INTO t VALUES (1, to_timestamp({second}), 'last')")
    node.sql(f"CALL seal('t', to_timestamp({second + 10}))")
    final = f"subscribe('sound', emit => 'final', since => to_timestamp({second + 5}))"
    assert node.sql(f"SELECT count FROM {final} LIMIT 1", options="-c statement_timeout=60s") == [(1,)]


@pytest.mark.parametrize("seed", range(2))
def test_nodes_bear_whatever_is_asked(make_cluster: Callable[..., Cluster], seed: int) -> None:
    rng = Random(seed)
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    cluster[0].sql(f"""CREATE TABLE t (id int, ts timestamptz, name text, PRIMARY KEY (id, ts))
                       WITH (event_time = 'ts', partitions = 4);
                       CREATE MATERIALIZED VIEW sound AS SELECT window_end, count(*) {WINDOWS} GROUP BY 1""")
    cluster[0].sql("INSERT INTO t SELECT g, to_timestamp(0), 'meter-' || g FROM generate_series(1, 20000) g")

    def ask() -> None:
        for number in range(1, 4):
            node = rng.choice(cluster.nodes)
            for _ in range(6):
                attempt(node, fill(rng.choice(QUERIES), TEXTS + SLOW_TEXTS, rng))
            view = fill(rng.choice(VIEWS), TEXTS, rng)
            attempt(node, f"CREATE MATERIALIZED VIEW v{number} AS SELECT window_end, {view}")
            with suppress(psycopg.errors.UndefinedTable):
                attempt(node, f"SELECT count(*) FROM v{number}")
            assert_final_comes(node, number * 10)

    within_memory(cluster.nodes, ask)
    cluster.restart()
    within_memory(cluster.nodes, lambda: assert_final_comes(cluster[0], 100))
