"""Saved windows follow changes of their records, whatever their keys and aggregates."""

import random

from harness.cluster import Cluster, Node, eventually

ROLLUPS = {
    "exact": ("meter", "count(*), sum(kwh), avg(kwh), min(note), max(kwh)", ""),
    "floating": ("meter", "sum(kwh::float8 / 7), stddev(kwh::float8), last(kwh)", ""),
    "spelled": ("amount, doc", "sum(amount), count(note)", ""),
    "with_nulls": ("note, meter % 2", "count(DISTINCT kwh), sum(kwh * interval '1 second')", ""),
    "alarms": ("meter", "max(kwh)", "HAVING max(kwh) > 90"),
    "odd": ("meter", "sum(kwh)", "HAVING count(*) % 2 = 1")}
SELECT = "SELECT window_end, {0}, {1} FROM TUMBLE(t, ts, '1 hour') GROUP BY window_end, {0} {2}"


def insert(node: Node, draw: random.Random, count: int) -> None:
    rows = [f"""({draw.randrange(300)}, '2026-01-01Z'::timestamptz + '{draw.randrange(7_200_000)} ms',
                 {draw.choice(['NULL', draw.randrange(10_000) / 100])}, {draw.choice(['NULL', "'a'", "'b'"])},
                 {draw.randrange(40)}{draw.choice(['', '.0', '.00'])},
                 '[1{draw.choice(['', '.0', '.5'])}]')"""
            for _ in range(count)]
    node.sql(f"INSERT INTO t VALUES {', '.join(rows)}")


def is_saved_and_right(node: Node) -> bool:
    def recomputations() -> int:
        return node.metric("millrace_window_recomputations_total")

    def read(select: str) -> list[str]:
        return sorted(map(repr, node.sql(select)))

    before = recomputations()
    for name, parts in ROLLUPS.items():
        columns = ", ".join(column_names(name))
        for condition in "true", "c1 IS NOT NULL", "c1 = '7'":
            saved = read(f"SELECT {columns} FROM {name} WHERE c0 < '2026-01-02Z' AND {condition}")
            assert saved == read(
                f"SELECT * FROM ({SELECT.format(*parts)}) q ({columns}) WHERE {condition}"), name
    return recomputations() == before


def column_names(name: str) -> list[str]:
    keys, aggregates, _ = ROLLUPS[name]
    return [f"c{number}" for number in range(3 + keys.count(",") + aggregates.count(","))]


def test_saved_windows_equal_their_query_after_each_change(cluster: Cluster) -> None:
    node, draw = cluster[0], random.Random(1)
    node.sql("""CREATE TABLE t (meter int, ts timestamptz, kwh numeric(9, 2), note text, amount numeric,
                                doc jsonb, PRIMARY KEY (meter, ts))
                WITH (event_time = 'ts', partitions = 3)""")
    insert(node, draw, 1500)
    node.sql("CALL seal('t', '2026-02-01Z')")
    for name, parts in ROLLUPS.items():
        node.sql(f"CREATE MATERIALIZED VIEW {name} ({', '.join(column_names(name))}) "
                 f"WITH (retention = 'forever') AS {SELECT.format(*parts)}")
    eventually(lambda: is_saved_and_right(node))
    for count in 1, 20, 5:
        insert(node, draw, count)
        node.sql(f"UPDATE t SET kwh = kwh / 2, note = 'c' WHERE meter = {count}")
        node.sql(f"DELETE FROM t WHERE meter = {count + 1} AND kwh < 70")
        eventually(lambda: is_saved_and_right(node))


def test_status_names_a_rollup_that_is_behind(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("CREATE TABLE t (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) WITH (event_time = 'ts')")
    node.sql("INSERT INTO t SELECT 1, timestamptz '2026-01-01Z' + g * interval '10 minutes' "
             "FROM generate_series(1, 30000) g")
    node.sql("CALL seal('t', '2026-10-01Z')")
    node.sql("""CREATE MATERIALIZED VIEW endless WITH (retention = 'forever') AS
                SELECT window_end, count(*) FROM HOP(t, ts, '1 second', '10 minutes') GROUP BY 1""")
    assert "Roll-up endless is behind" in cluster.run("status").stdout


def test_a_condition_on_a_keys_spelling_splits_no_group(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (meter int, ts timestamptz, kw real, amount numeric, PRIMARY KEY (meter, ts))
                WITH (event_time = 'ts', partitions = 1)""")
    node.sql("INSERT INTO t VALUES (1, '2026-01-01Z', '0', 1.5), (2, '2026-01-01Z', '-0', 1.50)")
    node.sql("CALL seal('t', '2026-02-01Z')")
    node.sql("""CREATE MATERIALIZED VIEW by_kw AS
                SELECT window_end, kw, count(*) AS n FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, 2""")
    expected = {
        "SELECT n FROM by_kw WHERE kw::text = '0'": [(2,)],
        "SELECT count(*) FROM t GROUP BY kw HAVING kw::text = '0'": [(2,)],
        "SELECT count(*) FROM t GROUP BY amount HAVING amount::text = '1.50'": [(2,)],
        "SELECT * FROM (SELECT DISTINCT x FROM (VALUES (1.5), (1.50)) v (x)) q WHERE x::text = '1.50'": [],
        "SELECT n FROM (SELECT kw, count(*) OVER (PARTITION BY kw) n FROM t) q WHERE kw::text = '0'": [(2,)]}
    assert {query: node.sql(query) for query in expected} == expected
