"""A view's results depend on its window's records alone, and a view that cannot run is refused."""

import shutil
from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import Cluster, Node

TEN = "2026-01-05 10:00Z"


def create_table(node: Node, name: str, columns: str) -> None:
    node.sql(f"""CREATE TABLE {name} (id int, ts timestamptz, {columns}, PRIMARY KEY (id, ts))
                 WITH (event_time = 'ts', partitions = 6)""")


@pytest.mark.parametrize("value, condition, code", [
    ("max(ts AT TIME ZONE 'Europe/Berlinn')", "true", "22023"),
    ("max(date_trunc('hours_', ts))", "true", "22023"),
    ("count(*) FILTER (WHERE s ~ '(a')", "true", "2201B"),
    ("max(ts) AT TIME ZONE 'Europe/Berlinn'", "true", "22023"),
    ("count(*)", "s ~ '(a'", "2201B"),
    ("count(*)", "s LIKE 'C:\\'", "22025"),
])
def test_a_view_with_a_bad_constant_is_refused(shared_cluster: Cluster, value: str, condition: str,
                                               code: str) -> None:
    node = shared_cluster[0]
    create_table(node, "IF NOT EXISTS typos", "s text")
    with pytest.raises(psycopg.Error) as refusal:
        node.sql(f"""CREATE MATERIALIZED VIEW typo AS SELECT window_end, {value} AS v
                     FROM TUMBLE(typos, ts, '1 minute') WHERE {condition} GROUP BY 1""")
    assert refusal.value.sqlstate == code


def test_a_view_is_refused_if_it_is_too_deep_once_its_steps_are_put_together(shared_cluster: Cluster) -> None:
    def create(steps: int) -> None:
        more = "".join(f", a{i + 1} AS (SELECT window_end, c{'+1' * 490} c FROM a{i})" for i in range(steps))
        node.sql(f"""CREATE MATERIALIZED VIEW deep AS WITH a0 AS (SELECT window_end, count(*) AS c
                     FROM TUMBLE(steps, ts, '1 minute') GROUP BY 1) {more} SELECT * FROM a{steps}""")

    node = shared_cluster[0]
    create_table(node, "steps", "s text")
    with pytest.raises(psycopg.errors.StatementTooComplex):
        create(20)
    create(4)
    node.sql(f"INSERT INTO steps VALUES (1, '{TEN}')")
    assert node.sql("SELECT c FROM deep") == [(1961,)]


def test_equal_json_values_are_one_group_on_every_shard(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create_table(node, "volts", "extra jsonb")
    node.sql("""CREATE MATERIALIZED VIEW by_volts AS SELECT window_end, extra->'volts' AS v, count(*) AS n
                FROM TUMBLE(volts, ts, '1 minute') GROUP BY 1, 2""")
    for spelling, second in ("", 0), (".0", 30):
        node.sql(f"""INSERT INTO volts SELECT g, '{TEN}'::timestamptz + '{second} s',
                     ('{{"volts": ' || 220 + g || '{spelling}}}')::jsonb FROM generate_series(1, 20) g""")
    node.sql("CALL seal('volts', '2026-01-05 10:01Z')")
    assert node.sql("SELECT count(*) > 1 FROM millrace.shards WHERE table_name = 'volts'") == [(True,)]
    assert node.sql("SELECT n FROM by_volts") == [(2,)] * 20
    assert node.sql("SELECT approx_count_distinct(extra->'volts') FROM volts") == [(20,)]


@pytest.mark.parametrize("name, top", [("spelt", ""), ("spelt_top", "ORDER BY count(*) LIMIT 2")])
def test_a_final_keeps_the_spelling_of_its_own_records(shared_cluster: Cluster, name: str, top: str) -> None:
    node = shared_cluster[0]
    create_table(node, name, "n numeric, span interval, doc jsonb")
    node.sql(f"""CREATE MATERIALIZED VIEW {name}_view AS
                 SELECT window_end, n::text AS n, span::text AS span, doc::text AS doc
                 FROM TUMBLE({name}, ts, '1 minute')
                 GROUP BY window_end, {name}.n, {name}.span, {name}.doc {top}""")
    spellings = [("1.5", "1 day", "[1]"), ("1.500", "24:00:00", "[1.0]"), ("1.50", "1 day", "[1]")]
    for minute, row in enumerate(spellings):
        node.sql(f"INSERT INTO {name} VALUES (1, '2026-01-05 10:0{minute}Z', {', '.join(map(repr, row))})")
        node.sql(f"CALL seal('{name}', '2026-01-05 10:0{minute + 1}Z')")
        assert node.sql(f"SELECT n, span, doc FROM {name}_view ORDER BY window_end") == spellings[:minute + 1]


def test_a_machines_zone_files_change_no_answer(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    zones = cluster.directory / "zones"
    (zones / "Asia").mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Europe/Berlin", zones / "Asia/Tokyo")
    for node in cluster.nodes:
        node.environment["TZDIR"] = str(zones)
    cluster.form()
    create_table(cluster[0], "t", "s text")
    cluster[0].sql("INSERT INTO t VALUES (1, '2026-07-01 12:00Z')")
    for number, (zone, midnight) in enumerate({"Asia/Tokyo": 15, "CET": 22, "US/Eastern": 4}.items()):
        cluster[0].sql(f"""CREATE MATERIALIZED VIEW v{number} AS SELECT window_end, count(*)
                           FROM TUMBLE(t, ts, '1 day', zone => '{zone}') GROUP BY 1""")
        assert cluster[0].sql(f"SELECT extract(hour FROM window_end) FROM v{number}") == [(midnight,)]


def test_equal_json_values_are_one_partition(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create_table(node, "ranked", "doc jsonb")
    query = """SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY window_end, doc ORDER BY id) AS k
               FROM TUMBLE(ranked, ts, '1 minute') GROUP BY window_end, doc, id) s WHERE k <= 2"""
    node.sql(f"CREATE MATERIALIZED VIEW firsts AS {query}")
    for number, doc in enumerate(["230.0", "230", "230.00", "231"]):
        node.sql(f"INSERT INTO ranked VALUES ({number}, '{TEN}', '{doc}')")
    assert sorted(node.sql(query)) == sorted(node.sql("SELECT id FROM firsts")) == [(0,), (1,), (3,)]
    assert node.sql("SELECT count(*) FROM (SELECT DISTINCT ON (doc) id FROM ranked) s") == [(2,)]
